package io.tidemark.restore.operation;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.read.TargetKind;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a command asks for, or what an unfinished operation does. A command resumes an operation
 * only if the two records are equal, so a new component is compared without further code. Pure.
 *
 * @param ranges as the operator gave them; all keys select the task's ranges
 * @param addedPrefixHex empty unless the keys are written under a prefix
 * @param incarnation empty until the operator or the backup has chosen one
 * @param timestamp empty until the operator or the backup has chosen one
 * @param origin null if the record of an operation lacks it
 */
public record OperationRequest(
    TaskName task,
    KeyRanges ranges,
    String addedPrefixHex,
    boolean continuesBackup,
    Optional<IncarnationId> incarnation,
    OptionalLong timestamp,
    @Nullable Origin origin) {
  /**
   * The options that choose the incarnation and the timestamp.
   *
   * @param storageUrl includes any {@code --as-of}
   */
  public record Origin(String storageUrl, TargetKind targetKind) {
    public static @Nullable Origin ofNullable(
        @Nullable String storageUrl, @Nullable TargetKind targetKind) {
      return storageUrl == null || targetKind == null ? null : new Origin(storageUrl, targetKind);
    }
  }

  /** Returns a request that chooses no incarnation or time. */
  public static OperationRequest of(TaskName task, KeyRanges ranges) {
    return new OperationRequest(
        task,
        ranges,
        "",
        /* continuesBackup= */ false,
        Optional.empty(),
        OptionalLong.empty(),
        null);
  }

  /** Returns the request of a command that neither adds a prefix nor continues the backup. */
  public static OperationRequest of(
      TaskName task,
      KeyRanges ranges,
      Optional<IncarnationId> incarnation,
      RecoveryTarget target,
      String storageUrl) {
    var origin = new Origin(storageUrl, TargetKind.fromTarget(target));
    return new OperationRequest(
        task,
        ranges,
        "",
        /* continuesBackup= */ false,
        incarnation,
        target.findTimestamp(),
        origin);
  }

  public OperationRequest withAddedPrefix(String prefixHex) {
    return new OperationRequest(
        task, ranges, prefixHex, continuesBackup, incarnation, timestamp, origin);
  }

  public OperationRequest withContinuesBackup(boolean continues) {
    return new OperationRequest(
        task, ranges, addedPrefixHex, continues, incarnation, timestamp, origin);
  }

  /** Returns whether this command's request resumes the operation that has {@code stored}. */
  public boolean resumes(OperationRequest stored) {
    OperationRequest request = inheritChoices(stored);
    return stored.equals(
        new OperationRequest(
            task,
            ranges,
            addedPrefixHex,
            continuesBackup || stored.continuesBackup,
            request.incarnation,
            request.timestamp,
            stored.origin));
  }

  /** Fills the empty components with what the backup has chosen. */
  public OperationRequest resolve(IncarnationId chosenIncarnation, long chosenTs) {
    return withChoices(Optional.of(chosenIncarnation), OptionalLong.of(chosenTs));
  }

  /** Returns the options that make a command resume this operation, from any storage. */
  public String formatResumeOptions() {
    return "--incarnation %s --to %d".formatted(incarnation.orElseThrow(), timestamp.orElseThrow());
  }

  /**
   * A task's name or a keyword can select something else in a copy or in an earlier view of the
   * bucket, so they keep their first meaning only in the same storage.
   */
  private OperationRequest inheritChoices(OperationRequest stored) {
    return origin != null
            && stored.origin != null
            && stored.origin.storageUrl().equals(origin.storageUrl())
        ? withChoices(
            stored.incarnation,
            stored.origin.equals(origin) ? stored.timestamp : OptionalLong.empty())
        : this;
  }

  private OperationRequest withChoices(
      Optional<IncarnationId> chosenIncarnation, OptionalLong chosenTs) {
    return new OperationRequest(
        task,
        ranges,
        addedPrefixHex,
        continuesBackup,
        incarnation.or(() -> chosenIncarnation),
        timestamp.isPresent() ? timestamp : chosenTs,
        origin);
  }
}
