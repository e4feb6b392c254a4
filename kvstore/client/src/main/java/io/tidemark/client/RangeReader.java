package io.tidemark.client;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Route;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.api.proto.ScanResponse;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Reads a set of key ranges from many groups at once, with one operation per group and round
 * however many regions the group holds. Not thread-safe.
 *
 * <p>Invariant: the unassigned ranges, the ranges assigned to each group and the ranges that
 * responses have covered are disjoint, and together they are the requested ranges. So each key is
 * read exactly once, even if its region moves or its route is stale.
 */
final class RangeReader {
  private static final int ROUTE_PAGE_SIZE = 4096;

  /** Keeps an operation under the protocol's size limit, however long the range bounds are. */
  private static final int TARGET_RANGE_BYTES = 256 << 10;

  private final ClientContext context;
  private final long readTs;
  private final Function<ScanRequest.Builder, KvOperation.Builder> operationFactory;
  private final Map<GroupId, KeyRanges> assignedRanges = new HashMap<>();
  private KeyRanges unassignedRanges;
  private int maxRangeCount = Integer.MAX_VALUE;

  /** {@code operationFactory} sets the size limit, and chooses between a scan and a checksum. */
  RangeReader(
      ClientContext context,
      KeyRanges ranges,
      long readTs,
      Function<ScanRequest.Builder, KvOperation.Builder> operationFactory) {
    this.context = context;
    this.unassignedRanges = ranges;
    this.readTs = readTs;
    this.operationFactory = operationFactory;
  }

  boolean isFinished() {
    return findFirstUnreadKey().isMaximum();
  }

  /** Returns the key below which everything has been read. */
  Key findFirstUnreadKey() {
    return unassignedRanges.isEmpty()
        ? findFirstAssignedKey()
        : Comparators.min(getStartKey(unassignedRanges), findFirstAssignedKey());
  }

  /** Sets how many of its ranges each group is asked for in the following reads. */
  void setMaxRangeCount(int maxRangeCount) {
    this.maxRangeCount = maxRangeCount;
  }

  /**
   * Reads until the first unread key has advanced.
   *
   * @param maxGroupCount how many groups to ask, starting with those that hold the lowest keys
   */
  List<ScanResponse> readResponses(int maxGroupCount) {
    var failures = new FailureDescriber();
    try {
      return readUntilAdvanced(maxGroupCount, failures);
    } catch (UnavailableException e) {
      throw failures.addLastLock(e);
    }
  }

  private List<ScanResponse> readUntilAdvanced(int maxGroupCount, FailureDescriber failures) {
    Deadline deadline = context.createOperationDeadline();
    var backoff = RetryPolicy.ROUTING.startLoop(deadline);
    Key firstUnreadKey = findFirstUnreadKey();
    List<ScanResponse> responses = new ArrayList<>();
    // Retries ask only the first group, so that responses do not accumulate while it is down.
    for (int groupCount = maxGroupCount; ; groupCount = 1) {
      if (!firstUnreadKey.equals(findFirstAssignedKey())) {
        assignRanges(deadline);
      }
      List<KvResult> results =
          firstUnreadKey.equals(findFirstAssignedKey())
              ? readGroups(groupCount, failures, deadline)
              : List.of();
      results.stream().filter(KvResult::hasScan).map(KvResult::getScan).forEach(responses::add);
      if (!findFirstUnreadKey().equals(firstUnreadKey)) {
        return responses;
      }
      backoff.awaitRetry(
          FailureDescriber.describeFirstError(results)
              .orElse("no group serves key '" + firstUnreadKey + "'"));
    }
  }

  private void assignRanges(Deadline deadline) {
    Map<GroupId, List<KeyRange>> rangesByGroup = new HashMap<>();
    assignedRanges.forEach(
        (group, ranges) -> rangesByGroup.put(group, new ArrayList<>(ranges.ranges())));
    List<Route> routes =
        context.routes().fetchRoutes(unassignedRanges.getSpan(), ROUTE_PAGE_SIZE, deadline);
    for (Route route : routes) {
      for (KeyRange range : unassignedRanges.clip(route.range())) {
        rangesByGroup.computeIfAbsent(route.group(), _ -> new ArrayList<>()).add(range);
      }
    }
    rangesByGroup.forEach((group, ranges) -> assignedRanges.put(group, new KeyRanges(ranges)));
    unassignedRanges =
        unassignedRanges.subtract(new KeyRanges(Lists.transform(routes, Route::range)));
  }

  private List<KvResult> readGroups(int groupCount, FailureDescriber failures, Deadline deadline) {
    List<GroupId> groups =
        assignedRanges.keySet().stream()
            .sorted(Comparator.comparing(group -> getStartKey(getAssignedRanges(group))))
            .limit(groupCount)
            .toList();
    List<KvResult> results =
        context
            .dispatcher()
            .attemptOperations(
                groups.stream().map(this::buildOperation).toList(),
                context.lockResolver().createReadHandler(readTs, AttemptPriority.NONE),
                failures,
                deadline);
    for (int index = 0; index < groups.size(); index++) {
      if (results.get(index).hasScan()) {
        recordResponse(groups.get(index), results.get(index).getScan());
      }
    }
    return results;
  }

  private KvOperation.Builder buildOperation(GroupId group) {
    var request =
        ScanRequest.newBuilder()
            .addAllRanges(selectRequestedRanges(group).toMessages())
            .setReadTs(readTs);
    return operationFactory.apply(request).setGroup(group.value());
  }

  /** Unassigns the ranges that the group skipped, and leaves it those that it has not reached. */
  private void recordResponse(GroupId group, ScanResponse response) {
    KeyRanges uncovered =
        getAssignedRanges(group).subtract(KeyRanges.fromMessages(response.getCoveredRangesList()));
    Key resumeKey =
        response.hasResumeKey()
            ? Key.of(response.getResumeKey())
            : selectRequestedRanges(group).getSpan().endKey();
    KeyRanges unreached =
        resumeKey.isMaximum()
            ? KeyRanges.of()
            : uncovered.intersect(new KeyRange(resumeKey, Key.MAXIMUM));
    assignedRanges.compute(group, (_, _) -> unreached.isEmpty() ? null : unreached);
    unassignedRanges = unassignedRanges.union(uncovered.subtract(unreached));
  }

  /** Returns as many of the group's first ranges as fit in one operation. */
  private KeyRanges selectRequestedRanges(GroupId group) {
    List<KeyRange> ranges = getAssignedRanges(group).ranges();
    int rangeCount = 0;
    int byteCount = 0;
    while (rangeCount < Math.min(ranges.size(), maxRangeCount) && byteCount < TARGET_RANGE_BYTES) {
      KeyRange range = ranges.get(rangeCount++);
      byteCount += range.startKey().size() + range.endKey().size();
    }
    return new KeyRanges(ranges.subList(0, rangeCount));
  }

  private KeyRanges getAssignedRanges(GroupId group) {
    return requireNonNull(assignedRanges.get(group));
  }

  private Key findFirstAssignedKey() {
    return assignedRanges.values().stream()
        .map(RangeReader::getStartKey)
        .reduce(Key.MAXIMUM, Comparators::min);
  }

  private static Key getStartKey(KeyRanges ranges) {
    return ranges.ranges().getFirst().startKey();
  }
}
