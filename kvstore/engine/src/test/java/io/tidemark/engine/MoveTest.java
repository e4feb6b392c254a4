package io.tidemark.engine;

import static io.tidemark.engine.TestCommands.createAbortMove;
import static io.tidemark.engine.TestCommands.createBeginMove;
import static io.tidemark.engine.TestCommands.createCommit;
import static io.tidemark.engine.TestCommands.createFinishMove;
import static io.tidemark.engine.TestCommands.createMerge;
import static io.tidemark.engine.TestCommands.createPrewrite;
import static io.tidemark.engine.TestCommands.createRange;
import static io.tidemark.engine.TestCommands.createRelease;
import static io.tidemark.engine.TestCommands.createResolve;
import static io.tidemark.engine.TestCommands.createRetention;
import static io.tidemark.engine.TestCommands.createRollback;
import static io.tidemark.engine.TestCommands.createSplit;
import static io.tidemark.engine.proto.Rejection.Reason.CONFLICT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.engine.move.MoveCommandIterator;
import io.tidemark.engine.move.PageLimits;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.engine.proto.MovePosition;
import io.tidemark.engine.proto.MoveStage;
import io.tidemark.engine.proto.OutgoingMove;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.storage.Table;
import io.tidemark.engine.watermark.Floors;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MoveTest extends GroupTestBase {
  private TestGroup source;
  private TestGroup target;

  @BeforeEach
  void openGroups() throws IOException {
    source = openGroup(1, createRange("", "m"), createRange("m", ""));
    target = openGroup(2);
    source.commitWrite("a=1", 10);
    source.commitWrite("b=1", 12);
    source.commitWrite("x=1", 14);
  }

  @Test
  void moveCarriesHistoryRecentWritesLocksAndOutcomes() {
    source.commitWrite("a=2", 20);
    OutgoingMove move = beginMove();
    target.applyCommands(source.readPages(move));
    source.commitWrite("a=3", 30);
    source.commitWrite("b", 32);
    source.commitWrite("x=2", 34);
    source.applyCommands(
        createPrewrite(40, "c", "c=1"), createRollback(41, "d"), createRetention(5, 0));

    target.applyCommands(source.readPages(releaseRegion(move)));
    source.applyCommands(createFinishMove(move));

    assertThat(Stream.of(10, 20, 30).map(readTs -> target.readValue("a", readTs)))
        .containsExactly("1", "2", "3");
    assertThat(Stream.of(31, 32).map(readTs -> target.readValue("b", readTs)))
        .containsExactly("1", null);
    assertThat(target.applyForStatus(createRollback(29, "a")).getCommitTs()).isEqualTo(30);
    assertThat(target.applyForStatus(createPrewrite(41, "d", "d=1")).getState())
        .isEqualTo(TransactionStatus.State.ROLLED_BACK);
    target.applyCommands(createCommit(40, "c", 42));
    assertThat(target.readChangelog()).containsExactly("c=1@42");
    assertThat(source.readValue("a", 50)).isEqualTo("WRONG_GROUP");
    assertThat(countRows(source, Table.LATEST)).isEqualTo(1);
    assertThat(source.machine().getStatus().lockCount()).isZero();
  }

  @Test
  void installResumesAfterTheChangesThatThePrecopyHasSent() {
    OutgoingMove move = beginMove();
    var precopy = source.machine().readMoveCommands(move, 1);
    target.applyCommands(precopy.next());
    // The first page has copied key "a", so only the changelog can deliver this write at offset 3.
    source.commitWrite("a=2", 20);
    Command[] precopyPages = Iterators.toArray(precopy, Command.class);
    target.applyCommands(precopyPages);
    assertThat(listChangeOffsets(precopyPages)).containsExactly(3L);

    source.commitWrite("a=3", 30);
    source.commitWrite("b", 32);
    MovePosition precopyEnd = precopyPages[precopyPages.length - 1].getImportMovePage().getEnd();
    Command[] installPages =
        Iterators.toArray(
            source
                .machine()
                .readMoveCommands(releaseRegion(move), precopyEnd, PageLimits.ofRows(1)),
            Command.class);
    assertThat(listChangeOffsets(installPages)).containsExactly(4L, 5L);
    target.applyCommands(installPages[0]);
    // Late and repeated pages change nothing.
    target.applyCommands(precopyPages);
    target.applyCommands(installPages);

    assertThat(Stream.of(10, 20, 30).map(readTs -> target.readValue("a", readTs)))
        .containsExactly("1", "2", "3");
    assertThat(Stream.of(31, 32).map(readTs -> target.readValue("b", readTs)))
        .containsExactly("1", null);
    assertThat(target.readChangelog()).isEmpty();
  }

  @Test
  void moveWithoutPrecopyTakesOnePage() {
    var command = createBeginMove("a", 2).toBuilder();
    command.getBeginMoveBuilder().setReleaseTs(50);
    OutgoingMove move = source.applyCommands(command.build()).getMove();

    assertThat(source.applyCommands(command.build()).getMove()).isEqualTo(move);
    target.applyCommands(Iterators.getOnlyElement(source.machine().readMoveCommands(move, 1000)));
    assertThat(target.readValue("b", 50)).isEqualTo("1");
  }

  @Test
  void releasedRegionIsImmutableInBothGroupsUntilItIsInstalled() {
    source.applyCommands(createPrewrite(20, "x", "c=1", "d=1", "x=2"));
    OutgoingMove move = beginMove();
    target.applyCommands(source.readPages(move));
    Command[] lockPages = source.readPages(releaseRegion(move));
    target.applyCommands(lockPages[0]);
    Command resolve = createResolve(20, source.applyForStatus(createCommit(20, "x", 21)));

    source.applyCommands(resolve);
    target.applyCommands(resolve);

    assertThat(source.readChangelog()).endsWith("x=2@21");
    assertThat(source.machine().listBlockingLocks(100)).isEmpty();
    assertThat(target.readChangelog()).isEmpty();
    target.applyCommands(lockPages[1], resolve);
    assertThat(target.readChangelog()).containsExactly("c=1@21", "d=1@21");
  }

  @Test
  void moveInstallsAtMostOnceEvenAfterTheRegionHasLeft() {
    Command[] pages = source.moveRegion("a", target, 20);
    target.commitWrite("a=2", 30);
    target.applyCommands(pages);
    assertThat(target.readValue("a", 30)).isEqualTo("2");

    target.moveRegion("a", source, 40);
    target.applyCommands(pages);
    assertThat(target.machine().getRegions()).isEmpty();

    source.moveRegion("x", target, 50);
    target.applyCommands(pages);
    assertThat(target.machine().getRegions()).containsExactly(createRange("m", ""));
  }

  @Test
  void regionCanReturnBeforeTheSourceHasFinishedItsMove() {
    OutgoingMove move = beginMove();
    target.applyCommands(source.readPages(move));
    target.applyCommands(source.readPages(releaseRegion(move)));
    target.commitWrite("b", 60);
    target.applyCommands(createRetention(70, 0));
    target.machine().collectGarbage();

    target.moveRegion("a", source, 80);
    source.applyCommands(createFinishMove(move));

    assertThat(source.readValue("a", 80)).isEqualTo("1");
    assertThat(source.readValue("b", 80)).isNull();
  }

  @Test
  void rowsOfAnAbortedMoveDoNotReappear() {
    OutgoingMove aborted = beginMove();
    Command[] abortedPages = source.readPages(aborted);
    target.applyCommands(abortedPages);
    source.applyCommands(createAbortMove(aborted));
    source.assertRejection(createRelease(aborted, 15), CONFLICT);
    source.commitWrite("b", 20);
    source.applyCommands(createRetention(30, 0));
    source.machine().collectGarbage();

    source.moveRegion("a", target, 40);
    target.applyCommands(abortedPages);

    assertThat(target.readValue("b", 40)).isNull();
  }

  @Test
  void targetErasesAPrecopyOnlyOnceItsSourceHasAbortedIt() {
    OutgoingMove move = beginMove();
    Command[] pages = source.readPages(move);
    int initialRowCount = countRows(target, Table.LATEST);
    target.applyCommands(pages);
    reportFirstActiveSequence();
    assertThat(countRows(target, Table.LATEST)).isGreaterThan(initialRowCount);

    source.applyCommands(createAbortMove(move));
    reportFirstActiveSequence();
    target.applyCommands(pages);

    assertThat(countRows(target, Table.LATEST)).isEqualTo(initialRowCount);
    assertThat(target.machine().listIncompleteImports()).isEmpty();
  }

  @Test
  void pageAfterAGapIsRejected() {
    target.assertRejection(source.readPages(beginMove())[1], CONFLICT);
  }

  @Test
  void deposedLeaderCannotContinueThePrecopyOfItsSuccessor() throws IOException {
    OutgoingMove move = beginMove();
    TestGroup deposed = copyReplica(source);
    source.commitWrite("a=2", 20);
    target.applyCommands(source.readPages(move)[0]);

    // Its history lacks a=1, which the first page has already skipped in favor of a=2.
    target.assertRejection(deposed.readPages(move)[1], CONFLICT);
  }

  @Test
  void retentionAndGarbageCollectionSpareWhatAMoveStillNeeds() {
    OutgoingMove move = beginMove();
    target.applyCommands(source.readPages(move));
    source.commitWrite("a=2", 20);
    source.applyCommands(createRollback(21, "c"));
    OutgoingMove released = releaseRegion(move);

    source.applyCommands(createRetention(100, 0));
    source.machine().collectGarbage();
    target.applyCommands(source.readPages(released));

    assertThat(target.readValue("a", 20)).isEqualTo("2");
    assertThat(target.applyForStatus(createPrewrite(21, "c", "c=1")).getState())
        .isEqualTo(TransactionStatus.State.ROLLED_BACK);
  }

  @Test
  void movingRegionCannotSplitMergeOrMoveElsewhere() {
    OutgoingMove move = beginMove();

    Stream.of(
            createSplit("y", "c"),
            createMerge("m"),
            createBeginMove("a", 3),
            createFinishMove(move))
        .forEach(command -> source.assertRejection(command, CONFLICT));
    source.assertRejection(createBeginMove("x", 1), Rejection.Reason.INVALID_ARGUMENT);
    assertThat(source.machine().getRegions()).hasSize(2);

    source.assertRejection(createAbortMove(releaseRegion(move)), CONFLICT);
  }

  @Test
  void largeRegionIsErasedAndCanComeBack() {
    IntStream.range(0, 1000).forEach(index -> source.commitWrite("k" + index + "=1", 20));

    source.moveRegion("a", target, 30);
    assertThat(countRows(source, Table.LATEST)).isEqualTo(1);

    target.moveRegion("a", source, 40);
    assertThat(countRows(source, Table.LATEST)).isEqualTo(1003);
  }

  @Test
  void filesCarryVersionsAndHistory() {
    writeVersions(20);
    writeVersions(30);
    OutgoingMove move = beginMove();
    Command[] pages = readFilePages(move, 1000);
    target.applyCommands(pages);
    source.commitWrite("k100=new", 40);
    target.applyCommands(source.readPages(releaseRegion(move)));

    assertThat(List.of(pages))
        .map(Command::getImportMovePage)
        .filteredOn(page -> !page.getFile().isEmpty())
        .map(page -> page.getStart().getStage())
        .contains(MoveStage.LATEST_VERSIONS, MoveStage.OLD_VERSIONS);
    assertThat(Stream.of(20, 30, 40).map(readTs -> target.readValue("k100", readTs)))
        .containsExactly("20", "30", "new");
    assertRowCountsMatch();
  }

  @Test
  void installMakesFilesVisibleToScans() {
    writeVersions(20);
    OutgoingMove move = beginMove();
    target.applyCommands(readFilePages(move, 1000));
    target.applyCommands(source.readPages(releaseRegion(move)));

    var ranges = KeyRanges.of(createRange("", "m"));
    assertThat(target.machine().scanSnapshot(ranges, 30, Floors.NONE, 1 << 20))
        .extracting(page -> page.changes().size())
        .isEqualTo(102);
  }

  @Test
  void newLeaderContinuesWithFilesOfOtherBounds() {
    writeVersions(20);
    OutgoingMove move = beginMove();
    Command[] firstPages = readFilePages(move, 700);
    target.applyCommands(firstPages[0]);
    writeVersions(30);

    Command[] secondPages = readFilePages(move, 1000);
    target.applyCommands(secondPages);
    target.applyCommands(source.readPages(releaseRegion(move)));
    target.commitWrite("k100=new", 60);
    target.applyCommands(firstPages);
    target.applyCommands(secondPages);

    assertThat(Stream.of(20, 30, 60).map(readTs -> target.readValue("k100", readTs)))
        .containsExactly("20", "30", "new");
    assertThat(IntStream.range(101, 200))
        .map(index -> target.readValue("k" + index, 20) + target.readValue("k" + index, 30))
        .containsOnly("2030");
  }

  @Test
  void filesOfAnAbortedMoveAreErased() {
    writeVersions(20);
    OutgoingMove move = beginMove();
    target.applyCommands(readFilePages(move, 1000)[0]);

    source.applyCommands(createAbortMove(move));
    reportFirstActiveSequence();

    assertThat(countRows(target, Table.LATEST)).isZero();
  }

  @Test
  void damagedFileIsRejectedAndCanBeSentAgain() {
    var random = new Random(1);
    IntStream.range(1000, 4000)
        .forEach(index -> source.commitWrite("k" + index + "=" + random.nextLong(), 20));
    OutgoingMove move = beginMove();
    Command[] pages = readFilePages(move, 1 << 20);
    byte[] contents = pages[0].getImportMovePage().getFile().toByteArray();
    contents[contents.length / 2]++; // In neither the first block nor the last.
    var damaged = pages[0].toBuilder();
    damaged.getImportMovePageBuilder().setFile(ByteString.copyFrom(contents));

    target.assertRejection(damaged.build(), Rejection.Reason.INVALID_ARGUMENT);

    target.applyCommands(pages);
    assertRowCountsMatch();
  }

  private void writeVersions(long commitTs) {
    IntStream.range(100, 200)
        .forEach(index -> source.commitWrite("k" + index + "=" + commitTs, commitTs));
  }

  private Command[] readFilePages(OutgoingMove move, int fileBytes) {
    MovePosition start = MoveCommandIterator.getPhaseStart(move);
    return Iterators.toArray(
        source.machine().readMoveCommands(move, start, new PageLimits(100, fileBytes)),
        Command.class);
  }

  /** The source also has the key "x", which does not move. */
  private void assertRowCountsMatch() {
    assertThat(countRows(target, Table.LATEST)).isEqualTo(countRows(source, Table.LATEST) - 1);
    assertThat(countRows(target, Table.HISTORY)).isEqualTo(countRows(source, Table.HISTORY));
  }

  private static List<Long> listChangeOffsets(Command[] pages) {
    return Stream.of(pages)
        .flatMap(page -> page.getImportMovePage().getSectionsList().stream())
        .filter(section -> section.getStage() == MoveStage.RECENT_CHANGES)
        .flatMap(section -> section.getKeysList().stream())
        .map(key -> Longs.fromByteArray(key.toByteArray()))
        .toList();
  }

  private OutgoingMove beginMove() {
    return source.applyCommands(createBeginMove("a", 2)).getMove();
  }

  private OutgoingMove releaseRegion(OutgoingMove move) {
    return source.applyCommands(createRelease(move, 50)).getMove();
  }

  private void reportFirstActiveSequence() {
    var page =
        MovePage.newBuilder()
            .setSourceGroup(source.id())
            .setFirstActiveSequence(source.machine().getFirstActiveMoveSequence());
    target.applyCommands(Command.newBuilder().setImportMovePage(page).build());
  }
}
