package io.tidemark.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerDiskTest {
  @TempDir private Path directory;

  /**
   * ZooKeeper writes a synced snapshot to a temporary file and renames it, and an unsynced one in
   * place. A hard link to the temporary file shows which happened.
   */
  @Test
  void syncsTheSnapshotOfAnEmptyDatabase() throws IOException {
    FileTxnSnapLog storage = new ServerDisk(directory).openStorage();
    Path temporaryFile = Files.createFile(directory.resolve("version-2/snapshot.0.tmp"));
    Path link = Files.createLink(directory.resolve("link"), temporaryFile);

    new ZKDatabase(storage).loadDataBase();

    assertThat(link)
        .isNotEmptyFile()
        .hasSameBinaryContentAs(directory.resolve("version-2/snapshot.0"));
  }

  @Test
  void otherUsersCannotReadTheDatabase() throws IOException {
    new ServerDisk(directory).openStorage().close();

    assertThat(Files.getPosixFilePermissions(directory.resolve("version-2")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "2, 1"})
  void noFlippedBitInAnOlderLogYieldsACurrentZxidWithMissingData(int nextEpoch, int nextCounter)
      throws IOException {
    var disk = new ServerDisk(directory);
    long lastZxid = ZxidUtils.makeZxid(nextEpoch, nextCounter + 1);
    writeLogs(
        disk, List.of(List.of(0x1_0000_0001L, 0x1_0000_0002L), List.of(lastZxid - 1, lastZxid)));
    Path log = directory.resolve("version-2/log.100000001");
    byte[] intact = Files.readAllBytes(log);
    assertThat(disk.readState().position()).isEqualTo(new LogPosition(nextEpoch, lastZxid));

    int damageCount = 0;
    for (int offset = 0; offset < 300; offset++) {
      byte[] flipped = intact.clone();
      flipped[offset] ^= (byte) (1 << (offset % 8));
      Files.write(log, flipped);
      try {
        var _ = disk.readState();
      } catch (ServerDisk.DamageException _) {
        damageCount++;
        continue;
      }
      var database = new ZKDatabase(disk.openStorage());
      database.loadDataBase();
      assertThat(database.getDataTree().getNode("/").getChildren())
          .as("offset %d", offset)
          .hasSize(5);
      database.close();
    }
    assertThat(damageCount).isGreaterThan(150);
  }

  @Test
  void keepsDamagedFilesAndCountsAsEmpty() throws IOException {
    var disk = new ServerDisk(directory);
    writeLogs(disk, List.of(List.of(0x1_0000_0001L), List.of(0x1_0000_0003L)));

    assertThat(disk.readStateOrQuarantine()).isEqualTo(VoterState.EMPTY);

    assertThat(directory.resolve("version-2")).doesNotExist();
    assertThat(directory).isDirectoryRecursivelyContaining("glob:**/damaged-*/*/log.100000003");
  }

  /** Writes an empty snapshot, and one log for each list of zxids. Each zxid creates a znode. */
  private static void writeLogs(ServerDisk disk, List<List<Long>> zxidsByLog) throws IOException {
    FileTxnLog.setPreallocSize(8192);
    FileTxnSnapLog storage = disk.openStorage();
    var database = new ZKDatabase(storage);
    database.loadDataBase();
    DataTree tree = database.getDataTree();
    for (List<Long> zxids : zxidsByLog) {
      for (long zxid : zxids) {
        var header = new TxnHeader(1, 1, zxid, 1, ZooDefs.OpCode.create);
        var create = new CreateTxn("/" + zxid, new byte[1], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, -1);
        tree.processTxn(header, create);
        var request = new Request(1, 1, header.getType(), header, create, zxid);
        // ZooKeeper logs some transactions without a digest.
        if (ZxidUtils.getCounterFromZxid(zxid) > 1) {
          request.setTxnDigest(new TxnDigest(2, tree.getTreeDigest()));
        }
        storage.append(request);
      }
      storage.commit();
      storage.rollLog();
    }
    database.close();
  }
}
