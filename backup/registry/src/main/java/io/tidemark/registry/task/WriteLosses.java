package io.tidemark.registry.task;

import com.google.common.collect.EvictingQueue;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import java.util.List;

/**
 * Tells an unfinished restore or rollback whether the store may have lost what it has written. The
 * document exists only after the first loss. Thread-safe.
 */
public final class WriteLosses {
  /** Far more than can be unfinished at once. A forgotten ID counts as affected. */
  private static final int MAX_UNAFFECTED_IDS = 1024;

  /** {@code unaffectedIds} began to write after the last of the {@code lossCount} losses. */
  public record State(long lossCount, List<String> unaffectedIds) {
    public boolean mayAffect(String operationId) {
      return lossCount > 0 && !unaffectedIds.contains(operationId);
    }

    private State withUnaffected(String operationId) {
      if (!mayAffect(operationId)) {
        return this;
      }
      EvictingQueue<String> ids = EvictingQueue.create(MAX_UNAFFECTED_IDS);
      ids.addAll(unaffectedIds);
      ids.add(operationId);
      return new State(lossCount, List.copyOf(ids));
    }
  }

  private final Document<State> document;

  private WriteLosses(MetadataClient metadata) {
    document = metadata.openDocument("write-losses", State.class, new State(0, List.of()));
  }

  public static WriteLosses of(MetadataClient metadata) {
    return metadata.getHandle(WriteLosses.class, WriteLosses::new);
  }

  /** Must return before a group continues without writes that it may have committed. */
  public void recordLoss() {
    document.updateValue(state -> new State(state.lossCount() + 1, List.of()));
  }

  public State readState() {
    return document.readValue();
  }

  /** Records that an operation relies on nothing that it has written so far. */
  public State recordRestart(String operationId) {
    State current = readState();
    return current.mayAffect(operationId)
        ? document.updateValue(state -> state.withUnaffected(operationId))
        : current;
  }

  public boolean mayAffect(String operationId) {
    return readState().mayAffect(operationId);
  }
}
