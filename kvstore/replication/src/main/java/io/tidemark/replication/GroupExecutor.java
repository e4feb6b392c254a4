package io.tidemark.replication;

import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The pool for SOFAJRaft's tasks of all groups. SOFAJRaft starts a task for each follower that
 * waits for a new entry. This pool runs those on the thread that appended the entry, which saves a
 * thread switch for each follower. See journal/thread-handoffs.md.
 */
final class GroupExecutor extends ThreadPoolExecutor {
  /** SOFAJRaft's name for the thread that appends a leader's proposals. */
  static final String PROPOSAL_THREAD_PREFIX = "JRaft-NodeImpl-Disruptor";

  private static final GroupExecutor INSTANCE = new GroupExecutor();
  private static final Set<String> GROUP_IDS = ConcurrentHashMap.newKeySet();

  /** False also while a task runs, so that the tasks that it starts cannot recurse. */
  private static final ThreadLocal<Boolean> CAN_RUN_TASK =
      ThreadLocal.withInitial(
          () -> Thread.currentThread().getName().startsWith(PROPOSAL_THREAD_PREFIX));

  private GroupExecutor() {
    super(
        0,
        Integer.MAX_VALUE,
        1,
        TimeUnit.MINUTES,
        new SynchronousQueue<>(),
        Thread.ofPlatform().name("raft-group-", 0).daemon().factory());
  }

  /** SOFAJRaft's registry is process-wide, and accepts each {@code groupId} once. */
  static void registerGroup(String groupId) {
    if (GROUP_IDS.add(groupId)) {
      ThreadPoolsFactory.registerThreadPool(groupId, INSTANCE);
    }
  }

  /**
   * The proposal thread holds the node's lock, which precedes a replicator's in the lock order. The
   * other tasks that it starts complete proposals, and must not run under that lock.
   */
  @Override
  public Future<?> submit(Runnable task) {
    if (task.getClass().getNestHost() != LogManagerImpl.class || !CAN_RUN_TASK.get()) {
      return super.submit(task);
    }
    var future = new FutureTask<Void>(task, null);
    CAN_RUN_TASK.set(false);
    future.run();
    CAN_RUN_TASK.set(true);
    return future;
  }
}
