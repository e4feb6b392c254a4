package io.tidemark.restore.batch;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.restore.operation.OperationRequest;
import io.tidemark.restore.operation.OperationRequest.Origin;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.read.TargetKind;
import io.tidemark.runtime.text.Json;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The progress record of an unfinished restore, which the target keeps. It is replaced by comparing
 * its text, so a record of an earlier release must serialize to the text that it was parsed from.
 *
 * @param nextKeyHex every row below this key has been written
 * @param targetKind null unless a keyword chose {@code timestamp}
 * @param storageUrl the storage in which the keyword chose it; null in the same case
 * @param uncheckedId a unique ID until the target has been found empty under this record
 * @param minVersion the version that the target has yet to reach. No row is written before.
 * @param raisedVersion the version that the restore has raised the target to
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record BatchProgress(
    String incarnation,
    long timestamp,
    String ranges,
    String nextKeyHex,
    @Nullable TargetKind targetKind,
    @Nullable String storageUrl,
    @Nullable String uncheckedId,
    @Nullable Long minVersion,
    @Nullable Long raisedVersion) {
  static BatchProgress createUnchecked(
      RecoveryPoint point, RecoveryTarget requested, String storageUrl) {
    boolean isKeyword = requested.findTimestamp().isEmpty();
    return new BatchProgress(
        point.backup().layout().incarnation().value(),
        point.timestamp(),
        point.ranges().toString(),
        "",
        isKeyword ? TargetKind.fromTarget(requested) : null,
        isKeyword ? storageUrl : null,
        UUID.randomUUID().toString(),
        null,
        null);
  }

  static BatchProgress parse(String text) {
    try {
      return Json.MAPPER.readValue(text, BatchProgress.class);
    } catch (JacksonException e) {
      throw new InvalidInputException("the target has a malformed progress record: " + text, e);
    }
  }

  String toJson() {
    return Json.MAPPER.writeValueAsString(this);
  }

  /** No row is written under an unchecked record, so any restore may replace one. */
  boolean isChecked() {
    return uncheckedId == null;
  }

  /** Returns a checked record with {@code newMinVersion}. */
  BatchProgress markChecked(@Nullable Long newMinVersion) {
    return new BatchProgress(
        incarnation,
        timestamp,
        ranges,
        nextKeyHex,
        targetKind,
        storageUrl,
        null,
        newMinVersion,
        null);
  }

  BatchProgress markRaised() {
    return new BatchProgress(
        incarnation, timestamp, ranges, nextKeyHex, targetKind, storageUrl, null, null, minVersion);
  }

  BatchProgress withNextKey(Key key) {
    return new BatchProgress(
        incarnation,
        timestamp,
        ranges,
        key.toHex(),
        targetKind,
        storageUrl,
        uncheckedId,
        minVersion,
        raisedVersion);
  }

  /** Returns whether {@code target} is the keyword that chose the time, in the same storage. */
  boolean hasTarget(RecoveryTarget target, String requestedStorageUrl) {
    return new Origin(requestedStorageUrl, TargetKind.fromTarget(target))
        .equals(Origin.ofNullable(storageUrl, targetKind));
  }

  /** Throws {@link InvalidInputException} unless this is a restore of {@code point}. */
  void checkResumes(RecoveryPoint point) {
    // The record has no task, which its incarnation implies, and has its ranges only as text.
    BackupLayout layout = point.backup().layout();
    var request = OperationRequest.of(layout.task(), point.ranges());
    if (!ranges.equals(point.ranges().toString())
        || !request
            .resolve(layout.incarnation(), point.timestamp())
            .resumes(request.resolve(new IncarnationId(incarnation), timestamp))) {
      throw new InvalidInputException(
          "the target holds an unfinished restore to %s in the ranges %s; finish it with the same ranges and --incarnation %s --to %d, or use an empty target"
              .formatted(Timestamps.format(timestamp), ranges, incarnation, timestamp));
    }
  }
}
