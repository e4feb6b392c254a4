package io.tidemark.engine.transaction;

/**
 * A transaction that has locks in a group.
 *
 * @param minCommitTs the lowest {@code min_commit_ts} among those locks
 * @param lock one of them
 */
public record LockedTransaction(long startTs, long minCommitTs, Lock lock) {}
