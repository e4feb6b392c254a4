package io.tidemark.archive.window;

import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.StateObject;
import io.tidemark.runtime.text.Json;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoredObject;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Function;
import tools.jackson.core.JacksonException;

/**
 * How far the compactors have verified a backup. It is stored beside the backup, for status and for
 * the next compactor. No restore reads it. Thread-safe.
 */
public record StoredVerification(ObjectStore store, BackupLayout layout) {
  private static final int FORMAT_VERSION = 1;

  /**
   * The stored object.
   *
   * @param structureCheckedAt when every object of the window was last found to exist
   */
  public record State(
      int formatVersion, VerificationPosition position, Instant structureCheckedAt) {
    public State(VerificationPosition position, Instant structureCheckedAt) {
      this(FORMAT_VERSION, position, structureCheckedAt);
    }
  }

  /** An unreadable object counts as absent, so that the verification starts again. */
  public Optional<State> readState() {
    return openObject().readValue().flatMap(Function.identity());
  }

  private StateObject<Optional<State>> openObject() {
    return new StateObject<>(
        store,
        layout.getVerificationName(),
        StoredVerification::decodeState,
        state -> Json.MAPPER.writeValueAsBytes(state.orElseThrow()));
  }

  private static Optional<State> decodeState(StoredObject object) {
    try {
      return Optional.ofNullable(Json.MAPPER.readValue(object.content(), State.class))
          .filter(StoredVerification::isWellFormed);
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }

  private static boolean isWellFormed(State state) {
    return state.formatVersion() == FORMAT_VERSION
        && state.position() != null
        && state.structureCheckedAt() != null;
  }

  /** Returns the time up to which the data has been read back and found intact. */
  public Optional<Long> readVerifiedTs() {
    return readState().map(state -> state.position().verifiedTs()).filter(ts -> ts > 0);
  }

  /** Replaces any stored state. An outdated one only causes objects to be read again. */
  public void writeState(State state) {
    openObject().updateValue(StateObject.BRIEF_RETRIES, _ -> Optional.of(Optional.of(state)));
  }
}
