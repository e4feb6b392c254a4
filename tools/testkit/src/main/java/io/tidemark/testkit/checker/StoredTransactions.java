package io.tidemark.testkit.checker;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.TransactionBlocks;
import io.tidemark.archive.proto.StoredLock;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The open locks and the decisions in the objects that exist at one moment. */
final class StoredTransactions {
  private record Lock(Key key, @Nullable ByteString value) {}

  private record Copy(String objectName, long startTs, long expiryTs) {}

  private record Commit(long startTs, long commitTs) {}

  private final Multimap<Lock, Copy> copiesByLock = HashMultimap.create();
  private final Multimap<Commit, String> objectsByCommit = HashMultimap.create();
  private final Set<String> existingObjects = new HashSet<>();

  void putObject(String name, List<BlockFileReader> files) {
    existingObjects.add(name);
    for (BlockFileReader file : files) {
      long expiryTs = file.getFooter().getSegment().getLocks().getExpiryTs();
      for (StoredLock stored : file.readLocks().getLocksList()) {
        OpenLock lock = TransactionBlocks.decodeLock(stored);
        copiesByLock.put(
            new Lock(lock.key(), lock.value()), new Copy(name, lock.startTs(), expiryTs));
      }
      TransactionBlocks.forEachDecision(
          file.readDecisions(),
          (startTs, commitTs) -> objectsByCommit.put(new Commit(startTs, commitTs), name));
    }
  }

  void deleteObject(String name) {
    existingObjects.remove(name);
  }

  /**
   * Returns whether a read at {@code timestamp} finds a lock and a decision for {@code version}.
   */
  boolean canJoin(Change version, long timestamp) {
    return copiesByLock.get(new Lock(version.key(), version.value())).stream()
        .filter(copy -> copy.expiryTs() >= timestamp && existingObjects.contains(copy.objectName()))
        .flatMap(
            copy -> objectsByCommit.get(new Commit(copy.startTs(), version.commitTs())).stream())
        .anyMatch(existingObjects::contains);
  }
}
