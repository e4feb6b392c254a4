package io.tidemark.testkit.checker;

import io.tidemark.testkit.recording.Recording;
import io.tidemark.testkit.recording.StorageEvent;
import tools.jackson.databind.JsonNode;

/** The documented fields of one PUT of {@code checkpoint.json}. A null number reads as zero. */
record CheckpointWrite(
    StorageEvent event,
    String incarnation,
    String state,
    long startTs,
    long checkpointTs,
    String owner,
    long ownerEpoch) {
  static final String OBJECT_NAME = "checkpoint.json";

  static CheckpointWrite parseEvent(Recording recording, StorageEvent event) {
    JsonNode body = recording.readJsonBody(event);
    return new CheckpointWrite(
        event,
        body.required("incarnation").asString(),
        body.required("state").asString(),
        body.required("start_ts").asLong(),
        body.required("checkpoint_ts").asLong(0),
        body.required("owner").asString(""),
        body.required("owner_epoch").asLong(0));
  }
}
