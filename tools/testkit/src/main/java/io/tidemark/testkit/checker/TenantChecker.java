package io.tidemark.testkit.checker;

import static io.tidemark.testkit.checker.Guarantee.ATOMIC_ROLLBACK;

import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.StateChecksum;
import io.tidemark.testkit.recording.TenantEvent;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Requires each read of the tenant to show exactly the commits up to its timestamp. */
final class TenantChecker {
  private static final Comparator<TenantEvent> COMMITS_BEFORE_READS =
      Comparator.comparingLong(TenantEvent::timestamp)
          .thenComparing(event -> event.readChecksum() != null);

  private TenantChecker() {}

  static void checkReads(List<TenantEvent> events, Findings findings) {
    Map<Key, StateChecksum> checksumsByKey = new HashMap<>();
    for (TenantEvent event : events.stream().sorted(COMMITS_BEFORE_READS).toList()) {
      event
          .streamChanges()
          .forEach(change -> checksumsByKey.put(change.key(), computeChecksum(change)));
      if (event.readChecksum() != null) {
        StateChecksum expected =
            checksumsByKey.values().stream().reduce(StateChecksum.EMPTY, StateChecksum::plus);
        findings.checkCondition(
            ATOMIC_ROLLBACK,
            expected.toString().equals(event.readChecksum()),
            "the tenant had checksum %s at %d; expected %s",
            event.readChecksum(),
            event.timestamp(),
            expected);
      }
    }
  }

  private static StateChecksum computeChecksum(Change change) {
    return change.value() == null
        ? StateChecksum.EMPTY
        : StateChecksum.of(change.key().getBytes(), change.value().toByteArray());
  }
}
