package io.tidemark.placement.metadata;

import io.tidemark.api.GroupId;
import io.tidemark.api.Names;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.metadata.zookeeper.DocumentDirectory;
import io.tidemark.metadata.zookeeper.MetadataGeneration;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import java.util.Map;
import java.util.Optional;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;

/**
 * The records that nodes write when they stop, in one znode per node. Thread-safe.
 *
 * <p>Invariant: while a record exists, its replica has not voted or acknowledged an entry since the
 * state that it describes. Every start empties the znode first, which raises its version, and the
 * write at shutdown requires that version. A record from before an override of the metadata servers
 * is void, because the start that consumed it may have been lost.
 */
public final class ShutdownRecords {
  private static final String PATH = "/shutdown-records";

  /** A write to this znode orders a read after all earlier writes, and shows the generation. */
  private static final String BARRIER_PATH = "/shutdown-record-barrier";

  private static final Contents EMPTY = new Contents(Map.of());

  /**
   * The result of one start of {@code node}.
   *
   * @param records the records of its previous run, by group ID
   * @param version the znode version that this run's records require
   */
  public record Start(String node, Map<Integer, ShutdownRecord> records, int version) {}

  private record Contents(Map<Integer, ShutdownRecord> groups) {}

  private final ZooKeeperSession session;
  private final DocumentDirectory<Contents> directory;

  public ShutdownRecords(ZooKeeperSession session) {
    this.session = session;
    directory = new DocumentDirectory<>(session, PATH, Contents.class);
  }

  /** Removes the records of {@code node}, and makes the writes of its earlier runs fail. */
  public Start consumeRecords(String node) {
    return session.runOperation(
        "consume " + resolvePath(node),
        curator -> {
          while (true) {
            try {
              return replaceRecords(curator, node);
            } catch (KeeperException.BadVersionException | KeeperException.NodeExistsException _) {
              // The previous run's write has just landed, or this write was retried.
            }
          }
        });
  }

  /** Stores {@code records}, or throws if the node has started again since {@code start}. */
  public void writeRecords(Start start, Map<Integer, ShutdownRecord> records) {
    String path = resolvePath(start.node());
    byte[] bytes = DocumentCodec.encodeDocument(path, new Contents(records));
    session.runOperation(
        "write " + path,
        curator -> curator.setData().withVersion(start.version()).forPath(path, bytes));
  }

  /**
   * Returns a record that existed during this call. It does no I/O, and returns empty, unless a
   * cache that fills in the background after its first use has a record.
   */
  public Optional<ShutdownRecord> readRecord(String node, GroupId group) {
    if (!directory
        .getCachedValues()
        .getOrDefault(node, EMPTY)
        .groups()
        .containsKey(group.value())) {
      return Optional.empty();
    }
    String path = resolvePath(node);
    return session.runOperation(
        "read " + path,
        curator -> {
          Stat barrierStat = writeBarrier(curator);
          var stat = new Stat();
          byte[] bytes = curator.getData().storingStatIn(stat).forPath(path);
          return Optional.ofNullable(
              decodeRecords(path, bytes, stat, barrierStat).get(group.value()));
        });
  }

  /** Returns the current generation, which only a write reveals. */
  public MetadataGeneration readGeneration() {
    return MetadataGeneration.fromZxid(
        session.runOperation("write " + BARRIER_PATH, ShutdownRecords::writeBarrier).getMzxid());
  }

  private static Stat writeBarrier(CuratorFramework curator) throws Exception {
    var stat = new Stat();
    curator.create().orSetData().storingStatIn(stat).forPath(BARRIER_PATH);
    return stat;
  }

  private static Start replaceRecords(CuratorFramework curator, String node) throws Exception {
    String path = resolvePath(node);
    byte[] emptyBytes = DocumentCodec.encodeDocument(path, EMPTY);
    if (curator.checkExists().forPath(path) == null) {
      curator.create().creatingParentsIfNeeded().forPath(path, emptyBytes);
    }
    var stat = new Stat();
    byte[] bytes = curator.getData().storingStatIn(stat).forPath(path);
    Stat newStat = curator.setData().withVersion(stat.getVersion()).forPath(path, emptyBytes);
    return new Start(node, decodeRecords(path, bytes, stat, newStat), newStat.getVersion());
  }

  /** Returns no record unless {@code stat} is of the same generation as a write just made. */
  private static Map<Integer, ShutdownRecord> decodeRecords(
      String path, byte[] bytes, Stat stat, Stat currentStat) {
    return MetadataGeneration.fromZxid(stat.getMzxid())
            .equals(MetadataGeneration.fromZxid(currentStat.getMzxid()))
        ? DocumentCodec.decodeDocument(path, bytes, Contents.class).groups()
        : Map.of();
  }

  private static String resolvePath(String node) {
    Names.checkName("node name", node);
    return PATH + "/" + node;
  }
}
