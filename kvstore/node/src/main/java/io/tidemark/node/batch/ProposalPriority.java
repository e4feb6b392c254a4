package io.tidemark.node.batch;

/**
 * How soon a command is proposed, in increasing order. Commands keep their order, except that a
 * small immediate one goes ahead of the others.
 */
public enum ProposalPriority {
  /**
   * Joins the next entry, and starts one only after 20 batch intervals or 5 s. For cleanup that no
   * caller waits for.
   */
  DEFERRED,

  /** Waits for up to one batch interval, to share an entry with other commands. */
  PACED,

  /**
   * Waits only for a Raft round, so the entry rate follows the speed of the replicas. For commands
   * that the transactions in the wait queue of a key wait for.
   */
  EXPEDITED,

  /**
   * Starts an entry at once, unless a busy group's next one is due within 10 ms. For commands that
   * the checkpoint or a released region waits for.
   */
  IMMEDIATE
}
