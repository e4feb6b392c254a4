package io.tidemark.etcd;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.etcd.proto.Event;
import io.tidemark.etcd.proto.KeyValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The events of one revision, in the order in which etcd applied them.
 *
 * @param deletedKeys deletes that precede the events. Only {@link LargeRevisions} uses this form.
 */
record Revision(long number, List<Event> events, List<Key> deletedKeys) {
  Revision(long number, List<Event> events) {
    this(number, events, List.of());
  }

  List<KeyValue> listPairs(Event.Type type) {
    return events.stream().filter(event -> event.getType() == type).map(Event::getKv).toList();
  }

  /** Returns the value that this revision has put into the marker key, or an empty one. */
  ByteString findMarkerValue() {
    return listPairs(Event.Type.PUT).stream()
        .filter(pair -> pair.getKey().equals(Marker.KEY.toByteString()))
        .map(KeyValue::getValue)
        .findFirst()
        .orElse(ByteString.EMPTY);
  }

  /** Returns the number of created keys minus the number of deleted keys. */
  long computeKeyCountChange() {
    return listPairs(Event.Type.PUT).stream().filter(pair -> pair.getVersion() == 1).count()
        - listPairs(Event.Type.DELETE).size()
        - deletedKeys.size();
  }

  long computeSizeBytes() {
    return events.stream().mapToLong(Event::getSerializedSize).sum()
        + deletedKeys.stream().mapToLong(Key::size).sum();
  }

  SourceCommit toCommit() {
    Map<Key, Optional<ByteString>> writes = new HashMap<>();
    Map<Key, Long> leaseIds = new HashMap<>();
    deletedKeys.forEach(key -> writes.put(key, Optional.empty()));
    for (Event event : events) {
      writes.put(
          Key.of(event.getKv().getKey()),
          event.getType() == Event.Type.DELETE
              ? Optional.empty()
              : Optional.of(event.getKv().getValue()));
      leaseIds.put(Key.of(event.getKv().getKey()), event.getKv().getLease());
    }
    leaseIds.values().removeIf(id -> id == 0);
    writes.remove(Marker.KEY);
    leaseIds.remove(Marker.KEY);
    return new SourceCommit(number, writes, leaseIds);
  }
}
