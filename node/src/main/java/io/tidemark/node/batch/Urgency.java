package io.tidemark.node.batch;

/** How soon a command is proposed. Commands keep their order whatever their urgency. */
public enum Urgency {
  /** Waits for up to one batch interval, to share an entry with other commands. */
  PACED,
  /** Starts an entry at once. For commands that the checkpoint or a released region waits for. */
  IMMEDIATE
}
