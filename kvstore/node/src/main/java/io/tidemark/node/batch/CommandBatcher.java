package io.tidemark.node.batch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.Unit;
import io.tidemark.api.UnavailableException;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandBatch;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.runtime.LatencyHistograms;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Combines the commands of one group into Raft entries, because replication costs CPU per entry
 * rather than per command. Thread-safe; no method blocks.
 *
 * <p>A submission is proposed only after it has arrived. Its completion is therefore also a read
 * barrier: this replica has applied everything that was committed before the submission.
 */
public final class CommandBatcher implements AutoCloseable {
  /** An entry is proposed without delay at this size. Only a single submission can exceed it. */
  public static final int TARGET_ENTRY_BYTES = 1 << 20;

  /** While this many entries are uncommitted, commands accumulate into a larger entry. */
  static final int MAX_ENTRIES_IN_FLIGHT = 4;

  /** While this many entries are uncommitted, an expedited command is paced. */
  static final int MAX_EXPEDITED_ENTRIES_IN_FLIGHT = 2;

  private static final int MIN_BULK_BYTES = 64 << 10;
  private static final int SUBMISSION_OVERHEAD_BYTES = 64;
  private static final int INTERVALS_PER_DEFERRAL = 20;
  private static final Duration MAX_DEFERRAL = Duration.ofSeconds(5);

  private static final Counter COMMANDS =
      Counter.builder()
          .name("tidemark_node_proposed_commands_total")
          .help("Commands that this node has proposed as a leader.")
          .register();
  private static final Histogram ENTRY_SECONDS =
      LatencyHistograms.createBuilder("tidemark_node_entry_seconds")
          .help("Time from proposing a Raft entry or read barrier until it is applied.")
          .register();

  /** Replicates one entry. It reports failure through its result and never throws. */
  @FunctionalInterface
  public interface Replicator {
    /** Returns one result per command. For an empty batch it acts as a read barrier. */
    CompletableFuture<List<CommandResult>> replicateBatch(CommandBatch batch);
  }

  /** The proposed entries whose submissions have not completed. Both values are zero if none. */
  public record EntriesInFlight(Duration oldestAge, long byteCount) {}

  private record Entry(long startNanos, long byteCount, List<Submission> submissions) {}

  private record Submission(
      long sequence,
      List<Command> commands,
      ProposalPriority priority,
      long byteCount,
      CompletableFuture<List<CommandResult>> results) {}

  /** The checkpoint waits for the small immediate commands, so no client's backlog delays them. */
  private static final Comparator<Submission> PROPOSAL_ORDER =
      Comparator.comparing(
              (Submission submission) ->
                  submission.priority() != ProposalPriority.IMMEDIATE
                      || submission.byteCount() >= MIN_BULK_BYTES)
          .thenComparingLong(Submission::sequence);

  private final Replicator replicator;
  private final long maxOutstandingBytes;
  private final long deferralNanos;
  private final ScheduledExecutorService proposer;
  private final Executor completionExecutor;

  // The remaining fields are guarded by this.
  private final EntryPacer pacer;
  private final Queue<Submission> queue = new PriorityQueue<>(PROPOSAL_ORDER);
  private long nextSequence;
  private long queuedBytes;
  private final Multiset<ProposalPriority> queuedPriorities =
      EnumMultiset.create(ProposalPriority.class);
  private long outstandingBytes;
  private long lastEntryBytes;
  private final Queue<Entry> entriesInFlight = new ArrayDeque<>();
  private @Nullable Future<?> scheduledProposal;
  private ProposalPriority scheduledPriority = ProposalPriority.IMMEDIATE;
  private boolean isClosed;

  /**
   * Creates a batcher.
   *
   * @param interval the time between entries under load
   * @param maxOutstandingBytes the limit on submissions that are queued or in flight
   */
  public CommandBatcher(
      Replicator replicator,
      Duration interval,
      long maxOutstandingBytes,
      BatchExecutors executors) {
    this.replicator = replicator;
    this.maxOutstandingBytes = maxOutstandingBytes;
    deferralNanos = Math.min(interval.toNanos() * INTERVALS_PER_DEFERRAL, MAX_DEFERRAL.toNanos());
    proposer = executors.getProposer();
    completionExecutor = executors.createCompletionExecutor();
    pacer = new EntryPacer(interval, executors.getStartNanos());
  }

  /**
   * Queues {@code commands} for one entry, and returns their results in order. The future fails
   * with {@link OverloadedException} at the limit on outstanding bytes.
   */
  public CompletableFuture<List<CommandResult>> submitCommands(
      List<Command> commands, ProposalPriority priority) {
    long byteCount = SUBMISSION_OVERHEAD_BYTES;
    for (Command command : commands) {
      byteCount += command.getSerializedSize();
    }
    return enqueueSubmission(commands, priority, byteCount);
  }

  /**
   * Returns the sequential executor on which submissions complete. One task completes all
   * submissions of an entry, so a task that a completion adds runs after all of them.
   */
  public Executor getCompletionExecutor() {
    return completionExecutor;
  }

  /**
   * Returns the times of the next entries while commands wait for them. Bulk writes have none,
   * because a full entry does not wait.
   */
  public synchronized Optional<EntrySchedule> findSchedule() {
    return lastEntryBytes < MIN_BULK_BYTES
        ? pacer.findSchedule(System.nanoTime())
        : Optional.empty();
  }

  public synchronized EntriesInFlight describeEntriesInFlight() {
    Entry oldest = entriesInFlight.peek();
    return new EntriesInFlight(
        oldest == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - oldest.startNanos()),
        entriesInFlight.stream().mapToLong(Entry::byteCount).sum());
  }

  /** Fails the queued submissions and all later ones. Those in flight end with the replica. */
  @Override
  public void close() {
    List<Submission> abandoned;
    synchronized (this) {
      isClosed = true;
      abandoned = List.copyOf(queue);
      queue.clear();
    }
    failSubmissions(abandoned, createClosedException());
  }

  private synchronized CompletableFuture<List<CommandResult>> enqueueSubmission(
      List<Command> commands, ProposalPriority priority, long byteCount) {
    var submission =
        new Submission(nextSequence++, commands, priority, byteCount, new CompletableFuture<>());
    if (isClosed) {
      return CompletableFuture.failedFuture(createClosedException());
    }
    long limit = getOutstandingLimit(submission);
    if (outstandingBytes >= limit) {
      return CompletableFuture.failedFuture(
          new OverloadedException(
              "the group has %d bytes of outstanding commands; the limit is %d bytes"
                  .formatted(outstandingBytes, limit)));
    }
    queue.add(submission);
    queuedBytes += submission.byteCount();
    outstandingBytes += submission.byteCount();
    queuedPriorities.add(submission.priority());
    if (submission.priority() == ProposalPriority.PACED) {
      pacer.recordCommand(System.nanoTime());
    }
    scheduleProposal();
    return submission.results();
  }

  /** Keeps bulk writes from starving small ones, and clients from starving the checkpoint. */
  private long getOutstandingLimit(Submission submission) {
    if (submission.priority() == ProposalPriority.IMMEDIATE) {
      return 2 * maxOutstandingBytes;
    }
    return submission.byteCount() < MIN_BULK_BYTES
        ? maxOutstandingBytes * 5 / 4
        : maxOutstandingBytes;
  }

  private void scheduleProposal() {
    if (queue.isEmpty() || entriesInFlight.size() >= MAX_ENTRIES_IN_FLIGHT) {
      return;
    }
    ProposalPriority priority = getQueuePriority();
    if (scheduledProposal != null) {
      if (priority.compareTo(scheduledPriority) <= 0) {
        return;
      }
      scheduledProposal.cancel(false);
    }
    long delayNanos =
        switch (priority) {
          case DEFERRED -> deferralNanos;
          case PACED -> pacer.getDelayNanos(System.nanoTime());
          case EXPEDITED, IMMEDIATE -> 0;
        };
    scheduledPriority = delayNanos == 0 ? ProposalPriority.IMMEDIATE : priority;
    scheduledProposal = proposer.schedule(this::proposeEntry, delayNanos, NANOSECONDS);
  }

  private ProposalPriority getQueuePriority() {
    if (queuedBytes >= TARGET_ENTRY_BYTES) {
      return ProposalPriority.IMMEDIATE;
    }
    ProposalPriority priority = Collections.max(queuedPriorities.elementSet());
    if (priority == ProposalPriority.IMMEDIATE && canShareScheduledEntry()) {
      return ProposalPriority.PACED;
    }
    return priority == ProposalPriority.EXPEDITED
            && entriesInFlight.size() >= MAX_EXPEDITED_ENTRIES_IN_FLIGHT
        ? ProposalPriority.PACED
        : priority;
  }

  /** Clients hold their commands until the scheduled entry, so an earlier one would be an extra. */
  private boolean canShareScheduledEntry() {
    return queuedBytes < MIN_BULK_BYTES
        && !queuedPriorities.contains(ProposalPriority.EXPEDITED)
        && pacer.expectsEntrySoon(System.nanoTime());
  }

  /** Runs on the single proposer thread, which keeps the entries in order. */
  private void proposeEntry() {
    takeEntry().ifPresent(this::replicateEntry);
  }

  private void replicateEntry(Entry entry) {
    List<Submission> submissions = entry.submissions();
    CommandBatch.Builder batch = CommandBatch.newBuilder();
    submissions.forEach(submission -> submission.commands().forEach(batch::addCommands));
    COMMANDS.inc(batch.getCommandsCount());
    replicator
        .replicateBatch(batch.build())
        .whenCompleteAsync(
            (results, failure) -> {
              releaseEntry(entry);
              if (failure == null) {
                ENTRY_SECONDS.observe(Unit.nanosToSeconds(System.nanoTime() - entry.startNanos()));
                completeSubmissions(submissions, results);
              } else {
                failSubmissions(submissions, failure);
              }
            },
            completionExecutor);
  }

  private synchronized Optional<Entry> takeEntry() {
    scheduledProposal = null;
    if (queue.isEmpty() || entriesInFlight.size() >= MAX_ENTRIES_IN_FLIGHT) {
      return Optional.empty();
    }
    List<Submission> submissions = new ArrayList<>();
    long entryBytes = 0;
    do {
      Submission submission = queue.remove();
      submissions.add(submission);
      entryBytes += submission.byteCount();
      queuedPriorities.remove(submission.priority());
    } while (!queue.isEmpty() && entryBytes + queue.element().byteCount() <= TARGET_ENTRY_BYTES);
    queuedBytes -= entryBytes;
    lastEntryBytes = entryBytes;
    var entry = new Entry(System.nanoTime(), entryBytes, submissions);
    entriesInFlight.add(entry);
    pacer.recordEntry(entry.startNanos());
    scheduleProposal();
    return Optional.of(entry);
  }

  private synchronized void releaseEntry(Entry entry) {
    outstandingBytes -= entry.byteCount();
    entriesInFlight.remove(entry);
    scheduleProposal();
  }

  private static void completeSubmissions(
      List<Submission> submissions, List<CommandResult> results) {
    int startIndex = 0;
    for (Submission submission : submissions) {
      int endIndex = startIndex + submission.commands().size();
      submission.results().complete(results.subList(startIndex, endIndex));
      startIndex = endIndex;
    }
  }

  private static void failSubmissions(List<Submission> submissions, Throwable failure) {
    submissions.forEach(submission -> submission.results().completeExceptionally(failure));
  }

  private static UnavailableException createClosedException() {
    return new UnavailableException("the replica has stopped");
  }
}
