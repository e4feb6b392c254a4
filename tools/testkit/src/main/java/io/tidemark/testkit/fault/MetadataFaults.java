package io.tidemark.testkit.fault;

import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** Faults of one metadata server's disk, at the moments when ZooKeeper would trust it. */
record MetadataFaults(LocalCluster cluster, Duration duration) {
  private static final int LOG_HEADER_BYTES = 16;

  /**
   * Restarts {@code name} on an old disk while the only peers that run have missed the same writes.
   */
  void rollBackQuorum(String name) throws IOException, InterruptedException {
    List<String> peers =
        cluster.listProcesses(ProcessRole.METADATA).stream()
            .map(ProcessSpec::name)
            .filter(peer -> !peer.equals(name))
            .toList();
    List<String> laggingPeers = peers.subList(0, peers.size() / 2);
    List<String> currentPeers = peers.subList(peers.size() / 2, peers.size());
    Path directory = cluster.getDataDirectory(name);
    Path oldCopy = directory.resolveSibling(name + ".old");
    cluster.pauseProcess(name);
    PathUtils.copyDirectory(directory, oldCopy);
    cluster.resumeProcess(name);
    laggingPeers.forEach(cluster::pauseProcess);
    Thread.sleep(duration);

    cluster.killProcess(name);
    PathUtils.deleteDirectory(directory);
    Files.move(oldCopy, directory);
    currentPeers.forEach(cluster::pauseProcess);
    laggingPeers.forEach(cluster::resumeProcess);
    cluster.startProcess(name);
    Thread.sleep(duration);
    currentPeers.forEach(cluster::resumeProcess);
  }

  /** Flips a bit in the terminator of a logged transaction, which ZooKeeper takes for the end. */
  void flipLogBit(String name, Random random) throws IOException {
    cluster.killProcess(name);
    List<Path> logs;
    try (Stream<Path> files = Files.list(cluster.getDataDirectory(name).resolve("version-2"))) {
      logs =
          files.filter(file -> file.getFileName().toString().startsWith("log.")).sorted().toList();
    }
    if (!logs.isEmpty()) {
      Path log = logs.get(random.nextInt(logs.size()));
      byte[] content = Files.readAllBytes(log);
      List<Integer> offsets = listTerminatorOffsets(ByteBuffer.wrap(content));
      if (!offsets.isEmpty()) {
        content[offsets.get(random.nextInt(offsets.size()))] ^= 1;
        Files.write(log, content);
      }
    }
    cluster.startProcess(name);
  }

  /** A record is a checksum, a length, the transaction and one terminator byte. */
  private static List<Integer> listTerminatorOffsets(ByteBuffer log) {
    List<Integer> offsets = new ArrayList<>();
    int offset = LOG_HEADER_BYTES + Long.BYTES;
    while (offset + Integer.BYTES < log.limit() && log.getInt(offset) > 0) {
      offsets.add(offset + Integer.BYTES + log.getInt(offset));
      offset = offsets.getLast() + 1 + Long.BYTES;
    }
    return offsets;
  }
}
