package io.tidemark.metadata.topology;

import io.tidemark.api.InvalidInputException;
import io.tidemark.runtime.rpc.ProcessIdentity;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest start of a server under one name.
 *
 * @param number greater than that of every earlier run of the name
 * @param id unique to the process, so that it recognizes its own write after a lost reply
 * @param diskId identifies the data directory of a node; null if no run of the name had one
 * @param replacedDiskIds the data directories that earlier runs used and later runs replaced
 */
public record MemberRun(
    String name, long number, String id, @Nullable String diskId, List<String> replacedDiskIds) {
  public MemberRun {
    replacedDiskIds = List.copyOf(replacedDiskIds);
  }

  /** Returns the record of a name that no server has used. */
  static MemberRun createInitial(String name) {
    return new MemberRun(name, ProcessIdentity.UNREGISTERED_RUN, "", null, List.of());
  }

  /**
   * Returns the run that follows this one.
   *
   * @param nowMillis a lower bound of the number. Peers remember numbers, so numbers must also rise
   *     after the metadata was rebuilt.
   * @throws InvalidInputException if {@code newDiskId} has been replaced
   */
  MemberRun createSuccessor(String newId, @Nullable String newDiskId, long nowMillis) {
    long newNumber = Math.max(number + 1, nowMillis);
    if (newDiskId == null) {
      return new MemberRun(name, newNumber, newId, diskId, replacedDiskIds);
    }
    if (replacedDiskIds.contains(newDiskId)) {
      throw new InvalidInputException(
          ("the data directory of '%s' (disk %s) was replaced by another one (disk %s); to replace"
                  + " that one in turn, stop its process and delete the file disk-id from this"
                  + " --data-directory")
              .formatted(name, newDiskId, diskId));
    }
    List<String> replaced = new ArrayList<>(replacedDiskIds);
    if (diskId != null && !diskId.equals(newDiskId)) {
      replaced.add(diskId);
    }
    return new MemberRun(name, newNumber, newId, newDiskId, replaced);
  }
}
