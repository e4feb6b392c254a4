package io.tidemark.agent.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.api.feed.Watermark;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class FeedCheckerTest {
  private static final GroupId GROUP = new GroupId(1);
  private static final KeyRange UNLOCKED = KeyRange.ofUtf8("a", "b");
  private static final KeyRange LOCKED = KeyRange.ofUtf8("b", "c");
  private static final KeyRange RELEASED = KeyRange.ofUtf8("c", "d");

  private final FeedChecker checker = new FeedChecker();

  @Test
  void refusesExactlyTheRecordsThatAReportedWatermarkCovers() {
    checker.addReportedWatermark(createWatermark(100, 50), List.of());

    assertLowestAcceptedTs("a", 101);
    assertLowestAcceptedTs("b", 51);
    assertLowestAcceptedTs("c", 31);
    checker.checkChange(GROUP, createPut("unreported", 1, "v"));
    checker.checkChange(new GroupId(2), createPut("a", 1, "v"));
  }

  @Test
  void allowsOnlyTheLateRecordOfAPassedLock() {
    var lock = new OpenLock(Key.ofUtf8("a"), 10, 20, ByteString.copyFromUtf8("v"));
    checker.addReportedWatermark(createWatermark(100, 50), List.of(lock));

    assertLowestAcceptedTs("a", 20);
    assertLowestAcceptedTs("a2", 101);
    assertViolation(
        () -> checker.checkChange(GROUP, createPut("a", 30, "other")), "reported watermark");
  }

  @Test
  void refusesALockWhoseDecisionAReaderWouldSkip() {
    var lock = new OpenLock(Key.ofUtf8("a"), 10, 20, null);
    long lastTs = Timestamps.plus(20, OpenLock.MAX_AGE);

    FeedChecker.checkLock(createWatermark(lastTs, 50), lock);
    assertViolation(
        () -> FeedChecker.checkLock(createWatermark(lastTs + 1, 50), lock), "open lock");
  }

  @Test
  void lowerWatermarkDoesNotRevokeAnEarlierOne() {
    checker.addReportedWatermark(createWatermark(100, 90), List.of());
    checker.addReportedWatermark(createWatermark(110, 60), List.of());

    assertLowestAcceptedTs("a", 111);
    assertLowestAcceptedTs("b", 91);
  }

  @Test
  void refusesDifferentValuesOfOneVersionWithinAndAcrossSegments() {
    Change put = createPut("a", 9, "");
    checker.checkSegment(List.of(put, put, createPut("a", 8, "older")), 5);

    assertViolation(
        () -> checker.checkSegment(List.of(createPut("a", 9, "other")), 10), "different values");
    assertViolation(
        () -> new FeedChecker().checkSegment(List.of(put, new Change(put.key(), 9, null)), 10),
        "different values");
  }

  @Test
  void refusesRecordThatNoFileCanHold() {
    Change oversized = createPut("a", 1, "v".repeat(Limits.MAX_BACKUP_VALUE_BYTES + 1));
    assertViolation(() -> checker.checkChange(GROUP, oversized), "its value has 16777217 bytes");
  }

  @Test
  void refusesSnapshotPageThatIsNotTheRequestedState() {
    Change valid = createPut("a", 10, "v");
    checkPage(UNLOCKED, valid);

    assertViolation(() -> checkPage(UNLOCKED, createPut("a", 11, "v")), "newer than");
    assertViolation(() -> checkPage(UNLOCKED, createPut("b", 10, "v")), "outside");
    assertViolation(() -> checkPage(UNLOCKED, valid, createPut("a", 9, "v")), "repeats");
    assertViolation(() -> checkPage(KeyRange.ALL, valid), "not requested");
  }

  private static void checkPage(KeyRange coveredRange, Change... changes) {
    var page = new SnapshotPage(KeyRanges.of(coveredRange), List.of(changes));
    FeedChecker.checkSnapshotPage(GROUP, page, KeyRanges.of(UNLOCKED), 10);
  }

  private void assertLowestAcceptedTs(String key, long commitTs) {
    checker.checkChange(GROUP, createPut(key, commitTs, "v"));
    assertViolation(
        () -> checker.checkChange(GROUP, createPut(key, commitTs - 1, "v")), "reported watermark");
  }

  private static void assertViolation(ThrowingCallable check, String expectedText) {
    assertThatThrownBy(check)
        .isInstanceOf(FeedViolationException.class)
        .hasMessageContaining(expectedText);
  }

  private static Watermark createWatermark(long closedTs, long lockTs) {
    return new Watermark(
        GROUP,
        0,
        closedTs,
        0,
        RegionSet.of(UNLOCKED, LOCKED),
        List.of(new RegionWatermark(LOCKED, lockTs)),
        List.of(),
        List.of(new FinalWatermark(RELEASED, 30, List.of())));
  }

  private static Change createPut(String key, long commitTs, String value) {
    return new Change(Key.ofUtf8(key), commitTs, ByteString.copyFromUtf8(value));
  }
}
