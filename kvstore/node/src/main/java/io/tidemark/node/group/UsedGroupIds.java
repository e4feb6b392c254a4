package io.tidemark.node.group;

import io.tidemark.api.GroupId;
import io.tidemark.api.TidemarkException;
import io.tidemark.placement.metadata.GroupTable;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the highest group ID that this node has seen in the group table or on its disk. Old
 * metadata forgets the newest groups, and their own nodes may be down. Not thread-safe.
 */
final class UsedGroupIds {
  private static final Logger logger = LoggerFactory.getLogger(UsedGroupIds.class);

  private final NumberFile file;
  private int maxId;
  private int writtenId;

  /** A node without replicas ignores its file, which may be from another initialization. */
  UsedGroupIds(Path dataDirectory, Set<GroupId> storedGroups) {
    file = new NumberFile(dataDirectory.resolve("max-group-id"));
    writtenId = storedGroups.isEmpty() ? 0 : Math.toIntExact(file.readNumber());
    maxId = storedGroups.stream().mapToInt(GroupId::value).reduce(writtenId, Math::max);
  }

  int getMaxId() {
    return maxId;
  }

  /** A failed write is repeated by the next call, so that a full disk stops no replica. */
  void recordTable(GroupTable table) {
    maxId = Math.max(maxId, table.nextGroupId() - 1);
    if (maxId > writtenId) {
      try {
        file.writeNumber(maxId);
        writtenId = maxId;
      } catch (TidemarkException | UncheckedIOException e) {
        logger.warn("Cannot record the group ID {}: {}", maxId, e.getMessage());
      }
    }
  }
}
