package io.tidemark.replication;

import io.grpc.BindableService;
import io.tidemark.api.GroupId;
import io.tidemark.replication.rejoin.RejoinRecords;
import io.tidemark.replication.staging.FileTransfers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The replicas of one process, and the connections that they share. Thread-safe. */
public interface ReplicaHost extends AutoCloseable {
  /** Returns the service for peers. It never blocks, so it can run on the direct executor. */
  BindableService getService();

  /** Returns the transfers that precede {@link Replica#proposeFileEntry}. */
  FileTransfers getFileTransfers();

  /**
   * Starts this node's replica of {@code group} from whatever is on disk, and returns after loading
   * its snapshot. The same call serves a new group, a restart, a lost disk and a new member.
   *
   * <p>A started replica does not vote until it has caught up from a leader or heard from every
   * other voter, unless it has a shutdown record. A new group therefore elects once all members
   * run, normally its first member.
   *
   * @param members the group's nodes according to the group table, preferred leader first. The log
   *     overrides this list. For an existing group it must include a node that has the data.
   * @param records what was kept outside the disks. The group stops if a majority of its logs end
   *     below their recorded {@link Replica#getDurableIndex}.
   */
  <R> Replica<R> startReplica(
      GroupId group,
      List<String> members,
      RejoinRecords records,
      ReplicatedStateMachine<R> stateMachine,
      ReplicaListener listener);

  /** Returns the groups that have files on this host, whether or not their replica runs. */
  Set<GroupId> listStoredGroups();

  /** Returns the end of the log of {@code group}, or empty if its replica runs or is damaged. */
  Optional<StoredLog> findStoredLog(GroupId group);

  /** Deletes the log and snapshots of {@code group}, whose replica must not be running. */
  void deleteReplica(GroupId group);

  /**
   * Asks {@code members} whether they can rebuild this node's replica of {@code group} from an
   * empty directory. At most one replica of a group succeeds until it has been rebuilt, and the
   * caller must then stop it and set it aside. After a failure the caller must call again, because
   * the reservation may remain. It blocks for up to two election timeouts.
   *
   * @param recordedIndex a committed entry that this replica has stored, or 0
   * @param minVoterCount the number of other voters that the group must have
   */
  boolean tryReserveRebuild(
      GroupId group, List<String> members, long recordedIndex, int minVoterCount);

  /**
   * Keeps the files of a stopped replica until {@link #deleteDamagedFiles} or {@link
   * #deleteReplica}, and makes it start empty.
   */
  void quarantineReplica(GroupId group);

  /** Deletes the files of {@code group} that were set aside, if there are any. */
  void deleteDamagedFiles(GroupId group);

  /** Hands each led group to a caught-up follower, as far as possible within {@code timeout}. */
  void transferAllLeaderships(Duration timeout);

  /** Closes every replica and connection. */
  @Override
  void close();
}
