package io.tidemark.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.Change;
import io.tidemark.api.Limits;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.proto.Mutation;
import io.tidemark.engine.mvcc.Version;
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.proto.IngestFile;
import io.tidemark.engine.storage.SstFiles;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Prepares the overlay of an {@link IngestFile} command: the log's changes to an image. */
public final class ImageOverlays {
  private ImageOverlays() {}

  public static Mutation encodeChange(Change change) {
    var mutation =
        Mutation.newBuilder().setKey(UnsafeByteOperations.unsafeWrap(change.key().getBytes()));
    ByteString value = change.value();
    if (value != null) {
      Limits.checkRestoredValueSize(value.size(), change::key);
      var row = ByteBuffer.allocate(Version.HEADER_BYTES + value.size());
      Version.putRestoredHeader(row, change.commitTs());
      value.copyTo(row);
      mutation.setValue(UnsafeByteOperations.unsafeWrap(row.array()));
    }
    return mutation.build();
  }

  /** Returns the checksum of the pairs in {@code image} whose keys are in {@code changes}. */
  public static StateChecksum computeReplacedChecksum(Path image, List<Change> changes) {
    List<StateChecksum> pairs = new ArrayList<>();
    SstFiles.findRows(
        image,
        Lists.transform(changes, Change::key),
        (key, row) ->
            pairs.add(
                StateChecksum.of(
                    key.getBytes(),
                    requireNonNull(VersionStore.decodeLatest(row).value()).toByteArray())));
    return pairs.stream().reduce(StateChecksum.EMPTY, StateChecksum::plus);
  }
}
