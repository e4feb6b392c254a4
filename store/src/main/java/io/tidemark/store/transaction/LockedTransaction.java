package io.tidemark.store.transaction;

/**
 * A transaction that has locks in a group.
 *
 * @param lock one of those locks
 * @param minCommitTs the lowest {@code min_commit_ts} among them
 */
public record LockedTransaction(Lock lock, long minCommitTs) {}
