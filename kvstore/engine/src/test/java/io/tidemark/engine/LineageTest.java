package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createClose;
import static io.tidemark.engine.TestCommands.createRetention;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.KeyRange;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Lineage;
import io.tidemark.engine.proto.CommandBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LineageTest extends GroupTestBase {
  @Test
  void groupThatContinuesFromAnOldCopyConflictsAtEveryLength() throws IOException {
    TestGroup group = openGroup(1, KeyRange.ALL);
    TestGroup oldCopy = copyReplica(group);
    for (int epochId = 1; epochId <= 3; epochId++) {
      group.applyEntry(epochId, createClose(10 + epochId));
    }
    Lineage published = group.readLineage().dropEarlierEpochs();

    for (int epochId = 4; epochId < 10; epochId++) {
      oldCopy.applyEntry(
          epochId, createRetention(published.closedTs(), 1), createClose(20 + epochId));
      assertThat(oldCopy.readLineage().conflictsWith(published)).as("epochId=%d", epochId).isTrue();
    }
  }

  /** An entry of protocol version 3 must drop the same epochs as on a replica of release 0.6.0. */
  @ParameterizedTest
  @CsvSource({"3, PT0S", "4, PT2M"})
  void prefixesOfOneLogNeverConflictAndRetentionDropsEpochs(
      int protocolVersion, Duration extraRetention) throws IOException {
    TestGroup group = openGroup(1, KeyRange.ALL);
    List<Lineage> lineages = new ArrayList<>();
    for (int closedTs = 10; closedTs < 40; closedTs++) {
      group.applyEntry(
          /* epochId= */ closedTs / 3,
          protocolVersion,
          createClose(closedTs),
          createRetention(Timestamps.plus(closedTs - 5, extraRetention), 1));
      lineages.add(group.readLineage());
      lineages.add(group.readLineage().dropEarlierEpochs());
    }

    lineages.forEach(lineage -> assertThat(lineages).noneMatch(lineage::conflictsWith));
    assertThat(group.readLineage().epochs())
        .map(Lineage.LeaderEpoch::id)
        .containsExactly(11L, 12L, 13L);
  }

  /** The configuration entry of the next leader takes the index of the lost entry. */
  @Test
  void lossOfASingleEntryConflicts() throws IOException {
    TestGroup group = openGroup(1, KeyRange.ALL);
    TestGroup oldCopy = copyReplica(group);
    group.applyCommands(createClose(10));
    Lineage uploaded = group.readLineage();

    oldCopy
        .machine()
        .applyBatch(
            uploaded.index() + 1,
            CommandBatch.newBuilder().setEpochId(2).addCommands(createClose(20)).build());

    assertThat(oldCopy.readLineage().conflictsWith(uploaded)).isTrue();
  }
}
