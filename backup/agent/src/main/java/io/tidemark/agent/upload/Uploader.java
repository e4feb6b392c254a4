package io.tidemark.agent.upload;

import com.google.common.base.Suppliers;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.agent.metrics.AgentCounters;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.AgentStatusMessage;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.UploadProbe;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.keys.WriteKeySelector;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.BackupConfig;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.RequestHedger;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the objects of one incarnation. Every failure is retried until the calling thread is
 * interrupted, because an operator can repair a permission or a keyset as well. Only an object with
 * a retired key is discarded. Thread-safe.
 */
public final class Uploader implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(Uploader.class);
  private static final double FAILURE_LOGS_PER_SECOND = 0.1;
  private static final RetryPolicy RETRY_POLICY = createRetryPolicy(Duration.ofSeconds(1));

  /** Storage that throttles gets fewer snapshot files, and so has room for logs and checkpoints. */
  private static final RetryPolicy SNAPSHOT_RETRY_POLICY =
      createRetryPolicy(Duration.ofSeconds(20));

  /** What an upload is optimized for. */
  public enum Mode {
    /** Hedged, if the configuration allows it. */
    LOW_LATENCY,
    BULK
  }

  /** An operation that has not succeeded yet. */
  private static final class PendingOperation {
    final long startNanos = System.nanoTime();
    volatile @Nullable String error;
  }

  private final TaskSpec spec;
  private final BackupConfig config;
  private final Function<String, ObjectStore> storeFactory;
  private final Supplier<WriteKeySelector> keySelector;
  private final OwnerLocation ownerLocation;
  private final RequestHedger hedger = new RequestHedger();
  private final Set<PendingOperation> pendingOperations = ConcurrentHashMap.newKeySet();
  private final RateLimiter failureLogLimiter = RateLimiter.create(FAILURE_LOGS_PER_SECOND);
  private final RetiredKeys retiredKeys;
  private @Nullable ObjectStore store;
  private boolean closed;

  /** Does no I/O. {@code storeFactory} opens a storage URL on first use. */
  public Uploader(TaskSpec spec, BackupConfig config, Function<String, ObjectStore> storeFactory) {
    this(spec, config, storeFactory, Ticker.systemTicker());
  }

  Uploader(
      TaskSpec spec,
      BackupConfig config,
      Function<String, ObjectStore> storeFactory,
      Ticker ticker) {
    this.spec = spec;
    retiredKeys = new RetiredKeys(() -> new KeyRecordStore(openStore(), getLayout()), ticker);
    this.config = config;
    this.storeFactory = storeFactory;
    ownerLocation = new OwnerLocation(spec);
    keySelector =
        Suppliers.memoize(
            () ->
                new WriteKeySelector(
                    this::openStore,
                    getLayout(),
                    Encryption.load(spec.findKeysetFile().orElse(null))));
  }

  public BackupLayout getLayout() {
    return new BackupLayout(spec.name(), spec.incarnation());
  }

  /** Blocks until the storage client is loaded, and the keyset has a permitted primary key. */
  public void awaitDestination() {
    retryOperation(
        () -> {
          keySelector.get().checkKey();
          openStore();
        });
  }

  public OwnerLocation getOwnerLocation() {
    return ownerLocation;
  }

  /**
   * Blocks until the storage URL leads to the owner's location. That counts as a pending upload.
   */
  public void awaitOwnerLocation() {
    retryOperation(this::checkOwnerLocation);
  }

  void checkOwnerLocation() {
    ownerLocation.checkStore(openStore(), getLayout());
  }

  /** Returns a writer for one object, with the task's encryption. */
  public BlockFileWriter createWriter() {
    return keySelector.get().createWriter();
  }

  /** Throws unless the key record has been read within 45 s. It needs no keyset. */
  List<Integer> listRetiredKeyIds() {
    return spec.findKeysetFile().isPresent() ? retiredKeys.listKeyIds() : List.of();
  }

  /** Precedes each attempt, because an object can wait for storage while its key is retired. */
  void checkObjectKey(String name, ByteString content) {
    List<Integer> keyIds = listRetiredKeyIds();
    if (RetiredKeys.usesAnyKey(content, keyIds)) {
      recordRetiredKeys(keyIds);
      throw new RetiredKeyException(name);
    }
  }

  /** Takes over what another node has read from the key record. */
  void recordRetiredKeys(List<Integer> keyIds) {
    keySelector.get().recordRetiredKeys(keyIds);
  }

  /** Blocks until storage holds exactly {@code content} under {@code name}. */
  public void uploadObject(String name, byte[] content, Mode mode) {
    retryOperation(() -> attemptUpload(name, content, mode));
  }

  /** As {@link #uploadObject}, with longer delays after failures. Throws if its key is retired. */
  public void uploadSnapshotFile(String name, byte[] content) {
    retryOperation(
        SNAPSHOT_RETRY_POLICY,
        () -> {
          checkObjectKey(name, UnsafeByteOperations.unsafeWrap(content));
          attemptUpload(name, content, Mode.BULK);
        });
  }

  /** Makes one attempt of {@link #uploadObject}, which does not count as a pending upload. */
  void attemptUpload(String name, byte[] content, Mode mode) {
    Supplier<Boolean> request =
        () -> {
          ObjectStore current = openStore();
          if (name.startsWith(getLayout().getLogDirectory())) {
            AgentCounters.LOG_PUTS.inc();
          }
          current.putImmutable(name, content);
          return true;
        };
    if (mode == Mode.LOW_LATENCY && config.hedgedUploads()) {
      var _ = hedger.sendRequest(request, AgentCounters.HEDGED_UPLOADS::inc);
    } else {
      var _ = request.get();
    }
  }

  /** Returns whether an upload that has been pending for {@code age} is worth storing twice. */
  boolean isSlowUpload(Duration age) {
    return config.hedgedUploads() && age.compareTo(hedger.getMedianLatency()) > 0;
  }

  /**
   * Makes one attempt to load the keyset and to write to the owner's location, and throws if either
   * fails.
   */
  public void probeDestination() {
    keySelector.get().checkKey();
    checkOwnerLocation();
    UploadProbe.uploadProbe(openStore(), getLayout());
  }

  /** Returns a status with the age and the latest error of the oldest pending operation. */
  public AgentStatusMessage describeUploads() {
    var status = AgentStatusMessage.newBuilder();
    long nowNanos = System.nanoTime();
    pendingOperations.stream()
        .max(Comparator.comparingLong(pending -> nowNanos - pending.startNanos))
        .ifPresent(
            oldest -> {
              status.setPendingUploadMillis(
                  TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - oldest.startNanos));
              Optional.ofNullable(oldest.error).ifPresent(status::setUploadError);
            });
    return status.build();
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (store != null) {
      store.close();
    }
  }

  /** Returns the handle, which it replaces if the URL has come to lead to another location. */
  private ObjectStore openStore() {
    ObjectStore current = openStoreOtherThan(null);
    // The test can block on a hung mount, so it holds no lock.
    return current.isStale() ? openStoreOtherThan(current) : current;
  }

  private synchronized ObjectStore openStoreOtherThan(@Nullable ObjectStore staleStore) {
    if (closed) {
      throw new UnavailableException("task '%s' has ended".formatted(spec.name()));
    }
    if (store != null && store.equals(staleStore)) {
      store.close();
      store = null;
    }
    if (store == null) {
      store = storeFactory.apply(spec.storageUrl());
    }
    return store;
  }

  private static RetryPolicy createRetryPolicy(Duration maxDelay) {
    return RetryPolicy.ofBackoff(Duration.ofMillis(20), maxDelay)
        .withJitter(0.75, 1.25)
        .withCondition(
            (failure, _) ->
                !(failure instanceof RetiredKeyException)
                    && !Thread.currentThread().isInterrupted());
  }

  private void retryOperation(RetryPolicy.Action operation) {
    retryOperation(RETRY_POLICY, operation);
  }

  private void retryOperation(RetryPolicy policy, RetryPolicy.Action operation) {
    var _ =
        retryUntilSuccess(
            policy,
            () -> {
              operation.run();
              return true;
            });
  }

  /** Repeats {@code operation}, which counts as a pending upload, until it returns. */
  <T> T retryUntilSuccess(RetryPolicy.Call<T> operation) {
    return retryUntilSuccess(RETRY_POLICY, operation);
  }

  private <T> T retryUntilSuccess(RetryPolicy policy, RetryPolicy.Call<T> operation) {
    var pending = new PendingOperation();
    pendingOperations.add(pending);
    try {
      return policy.callWithRetries(
          () -> {
            try {
              return operation.call();
            } catch (RuntimeException e) {
              recordFailure(pending, e);
              throw e;
            }
          });
    } finally {
      pendingOperations.remove(pending);
    }
  }

  private void recordFailure(PendingOperation pending, RuntimeException failure) {
    pending.error =
        failure instanceof TidemarkException ? failure.getMessage() : failure.toString();
    AgentCounters.FAILED_UPLOADS.inc();
    if (!Thread.currentThread().isInterrupted() && failureLogLimiter.tryAcquire()) {
      logger.warn("Retrying an upload of task {}: {}", spec.name(), pending.error);
    }
  }
}
