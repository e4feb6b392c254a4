package io.tidemark.metadata.election;

/**
 * Receives the terms of one candidate. Calls come from one thread, and strictly alternate.
 *
 * <p>A paused process learns late that its term has ended, so two candidates can both believe that
 * they lead. Whatever a leader writes must be fenced by its epoch.
 */
public interface ElectionListener {
  /** Starts the term's work and returns. If it throws, the term ends. */
  void startTerm(Term term);

  /** Cancels the term's work. Also follows a {@link #startTerm} that threw. */
  void endTerm(Term term);
}
