package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.metadata.election.Election;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.storage.StorageRequest;
import io.tidemark.testkit.storage.StorageRule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An owner that cannot write its checkpoint resigns, but only if a standby can write it. */
class StorageCutOffIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static TaskFaultFixture fixture;
  private static BackupLayout layout;

  private Election.Leader owner;
  private StorageRule rule;

  @BeforeAll
  static void startTask() {
    fixture = new TaskFaultFixture(directory, new ClusterOptions());
    layout = fixture.startTask(new TaskName("payments"), Duration.ofMillis(200));
  }

  @BeforeEach
  void findOwner() {
    fixture.waitForAdvance(layout);
    owner = fixture.waitForElection();
  }

  @AfterEach
  void removeFault() {
    fixture.faults.storage().removeRule(rule);
  }

  @Test
  void resignsWhenItsRequestsHang() {
    var release = new CountDownLatch(1);
    injectFault(this::isFromOwner, new StorageFault.Hold(release));

    assertStandbyPublishes();
    release.countDown();
  }

  @Test
  void resignsWhenItsWritesAreDenied() {
    injectFault(
        request -> isFromOwner(request) && request.isPut(),
        new StorageFault.Reject(403, "AccessDenied"));

    assertStandbyPublishes();
  }

  @Test
  void keepsItsTermWhenTheStandbyCanOnlyRead() {
    Queue<String> probedObjects = new ConcurrentLinkedQueue<>();
    injectFault(
        request -> {
          boolean isRejected = request.source().startsWith("coordinator") && request.isPut();
          if (isRejected && !isFromOwner(request)) {
            probedObjects.add(request.getObjectName());
          }
          return isRejected;
        },
        StorageFault.Reject.SLOW_DOWN);

    waitUntil("three probes of the standby", () -> probedObjects.size() >= 3);

    assertThat(fixture.waitForElection()).isEqualTo(owner);
    assertThat(probedObjects).allMatch(name -> name.endsWith(layout.getUploadProbeName()));
  }

  /** Without a hedge, the request would be repeated after its timeout of 5 s or more. */
  @Test
  void hedgesHungCheckpointWrite() throws InterruptedException {
    assertHedgesRequest(
        request -> request.isPut() && request.getObjectName().endsWith("checkpoint.json"),
        _ -> true);
  }

  /**
   * Holds the first copy of a check. A second copy is not repeated when the first has been
   * answered, and neither is a footer read of a new owner's log scan, for which no publish waits.
   */
  @Test
  void hedgesHungObjectCheck() throws InterruptedException {
    Set<String> checkedObjects = ConcurrentHashMap.newKeySet();
    assertHedgesRequest(
        request ->
            request.getObjectName().endsWith(".segment")
                && "bytes=0-0".equals(request.headers().getFirst("Range")),
        request -> checkedObjects.add(request.getObjectName()));
  }

  private void assertHedgesRequest(
      Predicate<StorageRequest> filter, Predicate<StorageRequest> isEligible)
      throws InterruptedException {
    var isArmed = new AtomicBoolean();
    var release = new CountDownLatch(1);
    var repeated = new CountDownLatch(1);
    var held = new AtomicReference<StorageRequest>();
    injectFault(
        request -> {
          if (!isFromOwner(request) || !filter.test(request)) {
            return false;
          }
          if (isEligible.test(request) && isArmed.get() && held.compareAndSet(null, request)) {
            return true;
          }
          StorageRequest first = held.get();
          if (first != null && first.uri().equals(request.uri())) {
            repeated.countDown();
          }
          return false;
        },
        new StorageFault.Hold(release));
    // Lets the requests end whose first copy preceded the rule.
    fixture.waitForAdvance(layout);
    isArmed.set(true);
    waitUntil("a held request", () -> held.get() != null);

    assertThat(repeated.await(4, TimeUnit.SECONDS)).isTrue();
    fixture.waitForAdvance(layout);
    release.countDown();
  }

  private void assertStandbyPublishes() {
    fixture.waitForAdvance(layout);
    assertThat(fixture.readCheckpoint(layout).owner().orElseThrow().name())
        .isNotEqualTo(owner.name());
  }

  private void injectFault(Predicate<StorageRequest> filter, StorageFault fault) {
    rule = StorageRule.of(filter, fault);
    fixture.faults.storage().addRule(rule);
  }

  private boolean isFromOwner(StorageRequest request) {
    return request.source().equals(owner.name());
  }
}
