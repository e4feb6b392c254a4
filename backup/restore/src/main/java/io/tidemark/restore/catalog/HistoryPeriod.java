package io.tidemark.restore.catalog;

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
    }
    periods.add(new HistoryPeriod(backup, startTs, toTs));
    return periods;
  }
}
