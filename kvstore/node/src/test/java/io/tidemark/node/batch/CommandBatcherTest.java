package io.tidemark.node.batch;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandBatch;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.engine.proto.IngestFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CommandBatcherTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private record Proposal(CommandBatch batch, CompletableFuture<List<CommandResult>> results) {
    /** Answers each command with its own ID. */
    void commitEntry() {
      results.complete(
          batch.getCommandsList().stream()
              .map(command -> createResult(command.getKv().getId()))
              .toList());
    }
  }

  private final BlockingQueue<Proposal> proposals = new LinkedBlockingQueue<>();
  private final BatchExecutors executors = new BatchExecutors();

  /** After the initial burst, the long interval holds paced commands for the rest of a test. */
  private final CommandBatcher batcher = createBatcher(Duration.ofDays(1));

  @BeforeEach
  void exhaustBurst() throws InterruptedException {
    for (int count = 0; count < EntryPacer.BURST_ENTRY_COUNT; count++) {
      var barrier = submitCommands(ProposalPriority.PACED);
      takeProposal().commitEntry();
      assertThat(barrier).succeedsWithin(TIMEOUT);
    }
  }

  @AfterEach
  void closeBatcher() {
    batcher.close();
    executors.close();
  }

  @Test
  void proposesWaitingCommandsWithImmediateOne() throws InterruptedException {
    var first = submitCommands(ProposalPriority.PACED, 1, 2);
    var barrier = submitCommands(ProposalPriority.PACED);
    var second = submitCommands(ProposalPriority.IMMEDIATE, 3);

    takeProposal().commitEntry();

    assertThat(first).succeedsWithin(TIMEOUT).isEqualTo(List.of(createResult(1), createResult(2)));
    assertThat(barrier).succeedsWithin(TIMEOUT).isEqualTo(List.of());
    assertThat(second).succeedsWithin(TIMEOUT).isEqualTo(List.of(createResult(3)));
  }

  @Test
  void immediateCommandGoesAheadOfWaitingOnes() throws InterruptedException {
    assertThat(submitCommands(ProposalPriority.PACED, 1, 2)).isNotDone();
    assertThat(submitCommands(ProposalPriority.IMMEDIATE, 3)).isNotDone();

    assertThat(takeProposal().batch().getCommandsList())
        .map(command -> command.getKv().getId())
        .containsExactly(3L, 1L, 2L);
  }

  @Test
  void neverCompletesBarrierWithEarlierEntry() throws InterruptedException {
    var write = submitCommands(ProposalPriority.IMMEDIATE, 1);
    Proposal earlier = takeProposal();
    var barrier = submitCommands(ProposalPriority.PACED);

    earlier.commitEntry();

    assertThat(write).succeedsWithin(TIMEOUT);
    assertThat(barrier).isNotDone();
  }

  @Test
  void accumulatesCommandsWhileTooManyEntriesAreInFlight() throws InterruptedException {
    List<Proposal> inFlight = new ArrayList<>();
    while (inFlight.size() < CommandBatcher.MAX_ENTRIES_IN_FLIGHT) {
      assertThat(submitCommands(ProposalPriority.IMMEDIATE, 0)).isNotDone();
      inFlight.add(takeProposal());
    }
    var waiting =
        CompletableFuture.allOf(
            submitCommands(ProposalPriority.IMMEDIATE, 1),
            submitCommands(ProposalPriority.IMMEDIATE, 2));

    inFlight.getFirst().commitEntry();
    takeProposal().commitEntry();

    assertThat(waiting).succeedsWithin(TIMEOUT);
  }

  @Test
  void expeditedCommandsShareTheEntryAfterThoseInFlight() throws InterruptedException {
    List<Proposal> inFlight = new ArrayList<>();
    while (inFlight.size() < CommandBatcher.MAX_EXPEDITED_ENTRIES_IN_FLIGHT) {
      assertThat(submitCommands(ProposalPriority.EXPEDITED, 0)).isNotDone();
      inFlight.add(takeProposal());
    }
    assertThat(submitCommands(ProposalPriority.EXPEDITED, 1)).isNotDone();
    assertThat(submitCommands(ProposalPriority.EXPEDITED, 2)).isNotDone();

    inFlight.getFirst().commitEntry();

    assertThat(takeProposal().batch().getCommandsCount()).isEqualTo(2);
  }

  @Test
  void refusesOnlyPacedBulkCommandsAtByteLimit() throws InterruptedException {
    var file =
        IngestFile.newBuilder()
            .setContents(ByteString.copyFrom(new byte[CommandBatcher.TARGET_ENTRY_BYTES]));
    List<Command> bulk = List.of(Command.newBuilder().setIngestFile(file).build());
    var large = batcher.submitCommands(bulk, ProposalPriority.PACED);
    Proposal largeProposal = takeProposal();

    assertThat(batcher.submitCommands(bulk, ProposalPriority.PACED).exceptionNow())
        .isInstanceOf(OverloadedException.class);
    assertThat(submitCommands(ProposalPriority.PACED, 1)).isNotDone();
    var immediate = submitCommands(ProposalPriority.IMMEDIATE, 2);
    takeProposal().commitEntry();
    assertThat(immediate).succeedsWithin(TIMEOUT);

    largeProposal.results().completeExceptionally(new UnavailableException("no quorum"));
    assertThat(large).failsWithin(TIMEOUT).withThrowableThat().withMessageContaining("no quorum");
    assertThat(batcher.submitCommands(bulk, ProposalPriority.PACED)).isNotDone();
  }

  @Test
  void proposesDeferredCommandWithNextPacedOne() throws InterruptedException {
    try (CommandBatcher idleBatcher = createBatcher(Duration.ofDays(1))) {
      var deferred = idleBatcher.submitCommands(createCommands(1), ProposalPriority.DEFERRED);
      assertThat(proposals.poll(100, MILLISECONDS)).isNull();
      var _ = idleBatcher.submitCommands(createCommands(2), ProposalPriority.PACED);

      Proposal proposal = takeProposal();
      assertThat(proposal.batch().getCommandsList()).isEqualTo(createCommands(1, 2));
      proposal.commitEntry();
      assertThat(deferred).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void proposesDeferredCommandAloneAfterDelay() throws InterruptedException {
    try (CommandBatcher idleBatcher = createBatcher(Duration.ofMillis(1))) {
      var _ = idleBatcher.submitCommands(createCommands(1), ProposalPriority.DEFERRED);

      assertThat(takeProposal().batch().getCommandsList()).isEqualTo(createCommands(1));
    }
  }

  @Test
  void failsQueuedAndLaterCommandsOnClose() {
    var queued = submitCommands(ProposalPriority.PACED, 1);

    batcher.close();

    assertThat(queued.exceptionNow()).isInstanceOf(UnavailableException.class);
    assertThat(submitCommands(ProposalPriority.IMMEDIATE, 2).exceptionNow())
        .isInstanceOf(UnavailableException.class);
  }

  private CompletableFuture<List<CommandResult>> submitCommands(
      ProposalPriority priority, long... ids) {
    return batcher.submitCommands(createCommands(ids), priority);
  }

  private CommandBatcher createBatcher(Duration interval) {
    return new CommandBatcher(
        this::recordProposal, interval, CommandBatcher.TARGET_ENTRY_BYTES, executors);
  }

  private static List<Command> createCommands(long... ids) {
    return LongStream.of(ids)
        .mapToObj(id -> Command.newBuilder().setKv(KvOperation.newBuilder().setId(id)).build())
        .toList();
  }

  private CompletableFuture<List<CommandResult>> recordProposal(CommandBatch batch) {
    var proposal = new Proposal(batch, new CompletableFuture<>());
    proposals.add(proposal);
    return proposal.results();
  }

  private Proposal takeProposal() throws InterruptedException {
    return requireNonNull(proposals.poll(TIMEOUT.toSeconds(), SECONDS), "no entry was proposed");
  }

  private static CommandResult createResult(long id) {
    return CommandResult.newBuilder().setKv(KvResult.newBuilder().setId(id)).build();
  }
}
