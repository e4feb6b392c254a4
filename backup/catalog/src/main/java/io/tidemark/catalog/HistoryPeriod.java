package io.tidemark.catalog;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** The times from {@code fromTs} to {@code toTs} that one incarnation adds to a history. */
public record HistoryPeriod(Backup backup, long fromTs, long toTs) {
  /**
   * Lists the periods of the history that leads to {@code toTs} in {@code backup}, oldest first. A
   * parent's period ends at the restored time, and the state does not change from then until the
   * child's start. The caller checks each period against its window.
   *
   * @param fromTs empty for the earliest time from which the history is unbroken
   * @throws InvalidInputException if a parent has another history at {@code fromTs}
   */
  public static List<HistoryPeriod> listPeriods(Backup backup, OptionalLong fromTs, long toTs) {
    long startTs = backup.checkpoint().task().startTs();
    if (!backup.dependsOnParent()
        || backup.getEarliestTs() > startTs
        || fromTs.orElse(Long.MIN_VALUE) >= startTs) {
      return List.of(new HistoryPeriod(backup, fromTs.orElse(backup.getEarliestTs()), toTs));
    }
    long restoredTs = backup.getParentLink().restoredTs();
    List<HistoryPeriod> periods = new ArrayList<>();
    if (fromTs.orElse(Long.MIN_VALUE) < restoredTs) {
      periods.addAll(listPeriods(backup.openParent(), fromTs, restoredTs));
    } else if (fromTs.getAsLong() > restoredTs
        && fromTs.getAsLong() <= backup.openParent().getCheckpointTs()) {
      throw new InvalidInputException(
          "incarnation %s has its own history at %s, which incarnation %s lacks because it continues from %s; start at or before that time, or choose one with --incarnation"
              .formatted(
                  backup.getParentLink().incarnation(),
                  Timestamps.format(fromTs.getAsLong()),
                  backup.layout().incarnation(),
                  Timestamps.format(restoredTs)));
    }
    periods.add(new HistoryPeriod(backup, startTs, toTs));
    return periods;
  }

  /**
   * Lists the periods without an end, for a reader that has already seen every write up to {@code
   * fromTs}. This storage may be a copy that lacks the parent's last writes, so any time between a
   * restored time and the child's start is refused.
   */
  public static List<HistoryPeriod> listPeriodsToResume(Backup backup, OptionalLong fromTs) {
    List<HistoryPeriod> periods = listPeriods(backup, fromTs, Long.MAX_VALUE);
    HistoryPeriod first = periods.getFirst();
    if (fromTs.isPresent()
        && fromTs.getAsLong() < first.fromTs()
        && fromTs.getAsLong() > first.backup().getParentLink().restoredTs()) {
      throw new InvalidInputException(
          "incarnation %s continues from %s, so it lacks any write of its parent from then until %s; undo those writes, and start at the restored time"
              .formatted(
                  first.backup().layout().incarnation(),
                  Timestamps.format(first.backup().getParentLink().restoredTs()),
                  Timestamps.format(fromTs.getAsLong())));
    }
    return periods;
  }
}
