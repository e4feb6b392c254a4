package io.tidemark.metadata.topology;

import io.grpc.Channel;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.DocumentDirectory;
import io.tidemark.metadata.zookeeper.EphemeralNames;
import io.tidemark.metadata.zookeeper.WriteFence;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import io.tidemark.runtime.rpc.ChannelPool;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The processes of a cluster. Thread-safe.
 *
 * <p>A member's record outlives its session, so a process that is cut off from ZooKeeper stays
 * reachable by its peers. Liveness is a separate ephemeral znode, and is only a hint.
 */
public final class Membership {
  private static final String MEMBERS_PATH = "/members";
  private static final String RUNS_PATH = "/runs";

  /** A record has a few hundred bytes, and every process reads all of them at its start. */
  private static final int READ_BATCH_SIZE = 128;

  /** Keeps a member live until it is closed. */
  public interface Registration extends AutoCloseable {
    @Override
    void close();
  }

  private final ZooKeeperSession session;
  private final DocumentDirectory<Member> members;
  private final EphemeralNames liveNames;

  public Membership(ZooKeeperSession session) {
    this.session = session;
    members = new DocumentDirectory<>(session, MEMBERS_PATH, Member.class, READ_BATCH_SIZE);
    liveNames = new EphemeralNames(session, "/live");
  }

  /**
   * Replaces the record with the member's name, and keeps the member live across session expiry.
   */
  public Registration registerMember(Member member) {
    members.putValue(member.name(), member.withLatestProtocol());
    return liveNames.addName(member.name())::close;
  }

  /** Replaces the record with the member's name if it exists and differs. */
  void repairMember(Member member) {
    Member expected = member.withLatestProtocol();
    if (!readMember(member.name()).orElse(expected).equals(expected)) {
      members.putValue(member.name(), expected);
    }
  }

  /**
   * Returns a new handle to the latest run of {@code name}, which outlives the member's removal.
   */
  Document<MemberRun> openRunDocument(String name) {
    return new Document<>(
        session, RUNS_PATH + "/" + name, MemberRun.class, MemberRun.createInitial(name));
  }

  List<MemberRun> readRuns() {
    return new DocumentDirectory<>(session, RUNS_PATH, MemberRun.class, READ_BATCH_SIZE)
        .readValues();
  }

  /** Returns the fence that keeps the processes of earlier releases from registering. */
  public WriteFence getRegistrationFence() {
    return new WriteFence(session, MEMBERS_PATH);
  }

  /** Deletes the record of a process that has left the cluster permanently. */
  public void removeMember(String name) {
    members.deleteValue(name);
  }

  public Optional<Member> readMember(String name) {
    return members.readValue(name);
  }

  /** Reads all members, live or not, in name order. */
  public List<Member> readMembers() {
    return members.readValues();
  }

  /** Reads the members of {@code role}, live or not, in name order. */
  public List<Member> readMembers(MemberRole role) {
    return filterByRole(readMembers(), role);
  }

  /** Reads, in one request, the names of the members that have a session. */
  public Set<String> readLiveNames() {
    return liveNames.readNames();
  }

  /** Looks up a member in a cache that fills in the background after its first use. */
  public Optional<Member> findCachedMember(String name) {
    return Optional.ofNullable(members.getCachedValues().get(name));
  }

  /** Returns a channel to the member {@code name}, if it is in the cache. */
  public Optional<Channel> findChannel(String name, ChannelPool channels) {
    return findCachedMember(name).map(member -> channels.getChannel(name, member.address()));
  }

  /** Returns the cached members of {@code role}, live or not, in name order. */
  public List<Member> getCachedMembers(MemberRole role) {
    return filterByRole(members.getCachedValues().values(), role);
  }

  /**
   * Runs {@code listener}, which must not block, after a cached record is added, changed or
   * removed.
   */
  public void addListener(Runnable listener) {
    members.addListener(listener);
  }

  public void removeListener(Runnable listener) {
    members.removeListener(listener);
  }

  private static List<Member> filterByRole(Collection<Member> members, MemberRole role) {
    return members.stream().filter(member -> member.role() == role).toList();
  }
}
