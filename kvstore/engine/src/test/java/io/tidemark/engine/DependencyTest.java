package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createClose;
import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createForget;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.createResolve;
import static io.tidemark.engine.TestCommands.createRetention;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.LogPosition;
import io.tidemark.engine.proto.Command;
import io.tidemark.protocol.LateCommits;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One group loses an entry on which {@link #intact} relies. */
class DependencyTest extends GroupTestBase {
  private static final long START_TS = 10;
  private static final long COMMIT_TS = 20;

  private TestGroup intact;
  private TestGroup original;
  private TestGroup oldCopy;

  @BeforeEach
  void openGroups() throws IOException {
    intact = openGroup(1, createRange("a", "m"));
    original = openGroup(2, createRange("m", "z"));
    oldCopy = copyReplica(original);
  }

  @Test
  void commitRevealsALostPrewrite() throws IOException {
    intact.applyCommands(prewriteAndCreateCommit());

    assertLossIsRevealed();
  }

  @Test
  void forwardedPositionRevealsALostPrewrite() throws IOException {
    Command.Builder command = prewriteAndCreateCommit().toBuilder();
    LogPosition position = command.getKv().getCommit().getDependencies(0);
    command.getKvBuilder().getRecordDependencyBuilder().setPosition(position);
    intact.applyCommands(command.build());

    assertLossIsRevealed();
  }

  /**
   * Expected to fail: a client before release 0.6.0 names no prewrite, and no node forwards the
   * position of a second prewrite in the primary's own group.
   */
  @Test
  void knownIssueCommitOfAnEarlierClientRevealsNoLostPrewriteInThePrimarysGroup()
      throws IOException {
    original.applyCommands(createPrewrite(START_TS, "p", "p=1"));
    oldCopy = copyReplica(original);
    original.applyCommands(createPrewrite(START_TS, "p", "q=1"));

    oldCopy.applyEntry(/* epochId= */ 2, createCommit(START_TS, "p", COMMIT_TS), createClose(30));

    assertThat(oldCopy.readChangelog()).containsExactly("p=1@20");
    assertThatThrownBy(
            () ->
                assertThat(oldCopy.machine().readWatermark().dependencies())
                    .anyMatch(dependency -> dependency.conflictsWith(oldCopy.readLineage())))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("[]");
  }

  /** The node admitted the request while the group still held the key. */
  @Test
  void refusesAForwardedPositionWhosePrimaryKeyHasMoved() throws IOException {
    TestGroup source = openGroup(3, createRange("0", "9"));
    LogPosition position =
        original.applyCommands(createPrewrite(START_TS, "1", "p=1")).getKv().getPosition();
    var command = Command.newBuilder();
    command
        .getKvBuilder()
        .getRecordDependencyBuilder()
        .setPosition(position)
        .setPrimaryKey(ByteString.copyFromUtf8("1"));
    source.moveRegion("1", intact, COMMIT_TS);

    source.assertError(command.build(), KvError.Code.WRONG_GROUP);

    intact.applyCommands(command.build());
    assertThat(intact.machine().readWatermark().dependencies())
        .anyMatch(dependency -> dependency.epoch().group().value() == position.getGroup());
  }

  /** The primary's leader checks any later commit; see {@link LateCommits}. */
  @Test
  void commitRevealsALostPrewriteAfterTheRetentionHasPassedTheLoss() throws IOException {
    long commitTs = Timestamps.plus(START_TS, LateCommits.MAX_PREWRITE_AGE);
    Command commit = prewriteAndCreateCommit();
    oldCopy.applyEntry(/* epochId= */ 2, createClose(30));
    oldCopy.applyEntry(/* epochId= */ 3, createClose(commitTs), createRetention(commitTs - 2, 1));
    oldCopy.applyEntry(/* epochId= */ 3, createClose(commitTs + 1));
    Command.Builder lateCommit = commit.toBuilder();
    lateCommit.getKvBuilder().getCommitBuilder().setCommitTs(commitTs);

    intact.applyCommands(lateCommit.build());

    var report = oldCopy.machine().raiseRetention(oldCopy.machine().readWatermark(), commitTs - 1);
    assertThat(intact.machine().readWatermark().dependencies())
        .singleElement()
        .matches(dependency -> dependency.conflictsWith(report.lineage()));
  }

  /** Expected to fail: no node checks a client's position against the log of its group. */
  @Test
  void knownIssuePositionOfAnEntryThatNeverExistedReportsALoss() {
    Command.Builder commit = prewriteAndCreateCommit().toBuilder();
    commit.getKvBuilder().getCommitBuilder().getDependenciesBuilder(0).setEpochId(77);

    intact.applyCommands(commit.build());

    assertThatThrownBy(
            () ->
                assertThat(intact.machine().readWatermark().dependencies())
                    .noneMatch(dependency -> dependency.conflictsWith(original.readLineage())))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("id=77");
  }

  @Test
  void resolutionRevealsALostCommit() throws IOException {
    intact.applyCommands(createPrewrite(START_TS, "p", "a=1"));
    original.applyCommands(createPrewrite(START_TS, "p", "p=1"));
    oldCopy = copyReplica(original);
    KvResult commit = original.applyCommands(createCommit(START_TS, "p", COMMIT_TS)).getKv();

    intact.applyCommands(
        createResolve(
            START_TS, commit.getStatus().toBuilder().setPosition(commit.getPosition()).build()));

    assertLossIsRevealed();
  }

  @Test
  void forgetRevealsALostResolution() throws IOException {
    var status = intact.applyForStatus(prewriteAndCreateCommit());
    oldCopy = copyReplica(original);
    LogPosition position =
        original.applyCommands(createResolve(START_TS, status)).getKv().getPosition();
    Command.Builder forget = createForget(START_TS, "a").toBuilder();
    forget.getKvBuilder().getForgetTransactionBuilder().addDependencies(position);

    intact.applyCommands(forget.build());

    assertLossIsRevealed();
  }

  @Test
  void installedRegionRevealsALostRelease() throws IOException {
    original.moveRegion("p", intact, COMMIT_TS);

    assertLossIsRevealed();
  }

  @Test
  void lateCommitOfAnIntactPrewriteRevealsNoLossToALaterTask() throws IOException {
    intact.applyCommands(createPrewrite(START_TS - 1, "b", "b=1"));
    KvResult prewrite = original.applyCommands(createPrewrite(START_TS - 1, "b", "q=1")).getKv();
    oldCopy = copyReplica(original);
    intact.applyCommands(prewriteAndCreateCommit());
    oldCopy.applyEntry(/* epochId= */ 2, createClose(30));

    Command.Builder lateCommit = createCommit(START_TS - 1, "b", 50).toBuilder();
    lateCommit.getKvBuilder().getCommitBuilder().addDependencies(prewrite.getPosition());
    intact.applyCommands(lateCommit.build());

    var watermark = copyReplica(intact).machine().readWatermark();
    assertThat(watermark.dropDependenciesUpTo(40).dependencies())
        .singleElement()
        .matches(dependency -> !dependency.conflictsWith(oldCopy.readLineage()));
    assertThat(watermark.dropDependenciesUpTo(START_TS).dependencies())
        .singleElement()
        .matches(dependency -> dependency.conflictsWith(oldCopy.readLineage()));
  }

  @Test
  void dependencyEndsAtItsCommitTimestamp() {
    intact.applyCommands(prewriteAndCreateCommit(), createRetention(COMMIT_TS - 1, 1));
    var watermark = intact.machine().readWatermark();
    assertThat(watermark.dropDependenciesUpTo(COMMIT_TS - 1).dependencies()).hasSize(1);
    assertThat(watermark.dropDependenciesUpTo(COMMIT_TS).dependencies()).isEmpty();

    intact.applyCommands(createRetention(COMMIT_TS, 1));

    assertThat(intact.machine().readWatermark().dependencies()).isEmpty();
  }

  /** Expected to fail: a leader or an owner of release 0.5.0 knows no dependencies. */
  @Test
  void knownIssueCommitAtProtocolVersion2RevealsNoLostPrewrite() {
    intact.applyEntry(/* epochId= */ 1, /* protocolVersion= */ 2, prewriteAndCreateCommit());

    assertThatThrownBy(this::assertLossIsRevealed)
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("Expected size: 1 but was: 0");
  }

  @Test
  void entryOfProtocolVersion2RecordsNoDependency() {
    intact.applyEntry(/* epochId= */ 1, /* protocolVersion= */ 2, prewriteAndCreateCommit());

    assertThat(intact.machine().readWatermark().dependencies()).isEmpty();
  }

  private Command prewriteAndCreateCommit() {
    intact.applyCommands(createPrewrite(START_TS, "a", "a=1"));
    LogPosition position =
        original.applyCommands(createPrewrite(START_TS, "a", "p=1")).getKv().getPosition();
    Command.Builder commit = createCommit(START_TS, "a", COMMIT_TS).toBuilder();
    commit.getKvBuilder().getCommitBuilder().addDependencies(position);
    return commit.build();
  }

  private void assertLossIsRevealed() throws IOException {
    List<Dependency> dependencies = copyReplica(intact).machine().readWatermark().dependencies();
    assertThat(dependencies).hasSize(1);
    Dependency dependency = dependencies.getFirst();
    // Until it closes a timestamp, the old copy is a replica that lags.
    assertThat(dependency.conflictsWith(oldCopy.readLineage())).isFalse();
    for (long closedTs = 30; closedTs < 40; closedTs++) {
      original.applyEntry(/* epochId= */ 2, createClose(closedTs));
      oldCopy.applyEntry(/* epochId= */ 3, createClose(closedTs));
      assertThat(dependency.conflictsWith(original.readLineage())).isFalse();
      assertThat(dependency.conflictsWith(oldCopy.readLineage())).isTrue();
    }
  }
}
