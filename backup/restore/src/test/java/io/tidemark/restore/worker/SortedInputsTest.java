package io.tidemark.restore.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.scan.LocalFileScanner;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SortedInputsTest {
  @Test
  void mergesLaterInputOnceItIsSortedAndKeepsItsDeletes(@TempDir Path directory) {
    var resources = new SortResources(directory, 1 << 20, 1);
    Change first = TestBackup.createPut("a", 1, "first");
    Change kept = TestBackup.createPut("b", 3, "kept");
    var delete = new Change(first.key(), 2, null);
    try (ObjectStore store = ObjectStores.open(directory.toUri().toString());
        var inputs =
            new SortedInputs(
                resources,
                sorter ->
                    new LocalFileScanner(
                        store,
                        new IncarnationId("unused"),
                        Encryption.NONE,
                        resources,
                        sorter::addSequence))) {
      addChanges(inputs, 0, first, kept);
      addChanges(inputs, 1, delete, TestBackup.createPut("b", 2, "superseded"));

      assertThat(sortAndRead(inputs, 0)).containsExactly(first, kept);
      assertThat(sortAndRead(inputs, 1)).containsExactly(delete, kept);
    }
  }

  private static void addChanges(SortedInputs inputs, int inputIndex, Change... changes) {
    var block = new RecordBuffer(0);
    List.of(changes).forEach(block::addChange);
    var request =
        ScanRequest.newBuilder().addJoinedBlocks(ByteString.copyFrom(block.toByteArray()));
    var _ = inputs.getScanner(inputIndex).scanFiles(request.build(), 0, () -> false);
  }

  private static List<Change> sortAndRead(SortedInputs inputs, int lastIndex) {
    while (!inputs.sortNextRound(lastIndex)) {
      // Each round merges a bounded size.
    }
    List<Change> changes = new ArrayList<>();
    inputs
        .readBlocks(KeyRanges.ALL)
        .forEachRemaining(block -> changes.addAll(Records.decodeChanges(block)));
    return changes;
  }
}
