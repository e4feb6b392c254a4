package io.tidemark.registry.task;

/** The state that an operator has requested. The owner makes the checkpoint object follow it. */
public enum TaskIntent {
  RUN,
  /** Agents stop uploading, and the task keeps holding history. */
  PAUSE,
  /** Terminal. It ends the task's holds and frees its name. */
  REMOVE
}
