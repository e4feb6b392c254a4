package io.tidemark.testkit.chaos;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.client.CommitResult;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.testkit.recording.Recorder;
import io.tidemark.testkit.recording.TenantEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Repeatedly corrupts a tenant and runs {@code rollback}, which it kills and then resumes or
 * aborts. It records the writes that each rollback must make, and never those that it has made.
 */
final class RollbackWorkload {
  private static final int KEYS_PER_PREFIX = 300;
  private static final Duration READ_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_PAUSE_MILLIS = 3000;
  private static final int MAX_KILL_DELAY_MILLIS = 500;

  /** The command prints the first after its fence, and the second after its decision. */
  private static final List<String> KILL_MESSAGES = List.of("read-only", "undo_ts=");

  /** Printed before a rollback leaves the metadata, so no kill can hide it. */
  private static final Pattern COMMIT_TS = Pattern.compile("commit_ts=(\\d+)");

  private final TidemarkClient client;
  private final BackupCommands commands;
  private final Recorder recorder;
  private final Random random;
  private final BooleanSupplier isRunning;
  private final Map<String, String> state = new HashMap<>();
  private final Stopwatch timeSinceFaults = Stopwatch.createUnstarted();

  /** {@code isRunning} turns false once the last fault has ended. */
  RollbackWorkload(
      TidemarkClient client,
      BackupCommands commands,
      Recorder recorder,
      Random random,
      BooleanSupplier isRunning) {
    this.isRunning = isRunning;
    this.client = client;
    this.commands = commands;
    this.recorder = recorder;
    this.random = random;
  }

  /** Returns the number of rollbacks that committed. None is unfinished afterward. */
  int runRollbacks() throws IOException, InterruptedException {
    int committedCount = 0;
    while (isRunning.getAsBoolean()) {
      long restoredTs = commitRandomWrites();
      Map<String, String> restoredState = Map.copyOf(state);
      var _ = commitRandomWrites();
      OptionalLong commitTs = rollBackTenant(restoredTs);
      if (commitTs.isPresent()) {
        Map<String, String> writes = new HashMap<>();
        for (String key : Sets.union(state.keySet(), restoredState.keySet())) {
          String value = restoredState.getOrDefault(key, "");
          if (!value.equals(state.getOrDefault(key, ""))) {
            writes.put(key, value);
          }
        }
        recordWrites(commitTs.getAsLong(), writes);
        committedCount++;
      }
      Thread.sleep(random.nextInt(MAX_PAUSE_MILLIS));
    }
    return committedCount;
  }

  /** Records checksums of the whole tenant, which show a rollback that is visible only in part. */
  void runReads(BooleanSupplier hasEnded) throws InterruptedException {
    while (!hasEnded.getAsBoolean()) {
      try {
        Snapshot snapshot = client.openSnapshot();
        String checksum = snapshot.computeChecksum(TenantEvent.RANGES).toString();
        recorder.recordTenantEvent(new TenantEvent(snapshot.getTimestamp(), Map.of(), checksum));
      } catch (TidemarkException _) {
        // A fault may fail a read, or delay it until its snapshot has expired.
      }
      Thread.sleep(READ_INTERVAL);
    }
  }

  /** Puts or deletes about half of the keys, and returns the commit timestamp. */
  private long commitRandomWrites() {
    Map<String, String> writes = new HashMap<>();
    for (String prefix : TenantEvent.PREFIXES) {
      for (int index = 0; index < KEYS_PER_PREFIX / 2; index++) {
        writes.put(
            prefix + random.nextInt(KEYS_PER_PREFIX),
            random.nextInt(4) == 0 ? "" : Long.toHexString(random.nextLong()));
      }
    }
    var retryPolicy =
        RetryPolicy.ofFixedDelay(RETRY_DELAY)
            .withCondition((failure, _) -> failure instanceof UnavailableException && mayRetry());
    long commitTs =
        retryPolicy.callWithRetries(
            () -> {
              CommitResult result = tryCommit(writes);
              if (result instanceof CommitResult.Unknown unknown) {
                result =
                    retryPolicy.callWithRetries(() -> client.resolveOutcome(unknown.transaction()));
              }
              if (result instanceof CommitResult.Committed committed) {
                return committed.commitTs();
              }
              throw new UnavailableException("cannot write the tenant: " + result);
            });
    recordWrites(commitTs, writes);
    return commitTs;
  }

  private CommitResult tryCommit(Map<String, String> writes) {
    return client.runTransaction(
        transaction ->
            writes.forEach(
                (key, value) -> {
                  if (value.isEmpty()) {
                    transaction.delete(Key.ofUtf8(key));
                  } else {
                    transaction.put(Key.ofUtf8(key), ByteString.copyFromUtf8(value));
                  }
                }));
  }

  private void recordWrites(long commitTs, Map<String, String> writes) {
    recorder.recordTenantEvent(new TenantEvent(commitTs, writes, /* readChecksum= */ null));
    state.putAll(writes);
  }

  /** Runs commands until one succeeds. Returns the commit timestamp, unless that was an abort. */
  private OptionalLong rollBackTenant(long restoredTs) throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of("rollback", "--to=" + restoredTs));
    arguments.add("--cluster=" + commands.cluster().getConfigFile());
    TenantEvent.PREFIXES.forEach(prefix -> arguments.add("--prefix=" + prefix));
    var output = new StringBuilder();
    Path logFile = commands.recording().directory().resolve("rollback.log");
    for (int attempt = 0; mayRetry(); attempt++) {
      boolean aborts = attempt > 0 && random.nextInt(3) == 0;
      int killIndex = random.nextInt(KILL_MESSAGES.size() * (attempt + 1));
      Duration killDelay = Duration.ofMillis(random.nextInt(MAX_KILL_DELAY_MILLIS));
      Process process = commands.createProcess(arguments, aborts ? "--abort" : "--yes").start();
      try (var lines = process.inputReader()) {
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
          output.append(line).append('\n');
          Files.writeString(logFile, line + '\n', CREATE, APPEND);
          if (killIndex < KILL_MESSAGES.size()
              && isRunning.getAsBoolean()
              && line.contains(KILL_MESSAGES.get(killIndex))) {
            Thread.sleep(killDelay);
            process.toHandle().destroyForcibly(); // Leaves the rest of the output readable.
          }
        }
        if (process.waitFor() == 0) {
          // A command that follows a finished rollback finds no difference, so the first counts.
          Matcher matcher = COMMIT_TS.matcher(output);
          return matcher.find()
              ? OptionalLong.of(Long.parseLong(matcher.group(1)))
              : OptionalLong.empty();
        }
      } finally {
        process.destroyForcibly();
      }
    }
    throw new TidemarkException("a rollback has neither finished nor aborted:\n" + output);
  }

  /** Faults may delay the tenant for as long as they last, and not much longer. */
  private boolean mayRetry() {
    if (!isRunning.getAsBoolean() && !timeSinceFaults.isRunning()) {
      timeSinceFaults.start();
    }
    return timeSinceFaults.elapsed().compareTo(RecoveryMonitor.RECOVERY_TIMEOUT.multipliedBy(2))
        < 0;
  }
}
