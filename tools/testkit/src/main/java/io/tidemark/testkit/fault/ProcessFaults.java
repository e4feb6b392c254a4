package io.tidemark.testkit.fault;

import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.launcher.process.Programs;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** Faults of processes and their disks. Each lasts for {@code duration} and leaves all running. */
record ProcessFaults(LocalCluster cluster, Duration duration) {
  void killProcess(String name) throws InterruptedException {
    cluster.killProcess(name);
    Thread.sleep(duration);
    cluster.startProcess(name);
  }

  void pauseProcess(String name) throws InterruptedException {
    cluster.pauseProcess(name);
    Thread.sleep(duration);
    cluster.resumeProcess(name);
  }

  void restartWithEmptyDisk(String name) throws IOException {
    cluster.killProcess(name);
    PathUtils.cleanDirectory(cluster.getDataDirectory(name));
    cluster.startProcess(name);
  }

  void restartWithOldDisk(String name) throws IOException, InterruptedException {
    Path directory = cluster.getDataDirectory(name);
    Path oldCopy = directory.resolveSibling(name + ".old");
    cluster.killProcess(name);
    PathUtils.copyDirectory(directory, oldCopy);
    cluster.startProcess(name);
    Thread.sleep(duration);
    cluster.killProcess(name);
    PathUtils.deleteDirectory(directory);
    Files.move(oldCopy, directory);
    cluster.startProcess(name);
  }

  /** Flips one bit of one Raft log, snapshot or term file of a node. */
  void restartWithFlippedBit(String name, Random random) throws IOException, InterruptedException {
    cluster.killProcess(name);
    List<Path> files;
    try (Stream<Path> paths = Files.walk(cluster.getDataDirectory(name).resolve("raft"))) {
      files =
          paths.filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0).toList();
    }
    if (!files.isEmpty()) {
      try (var file =
          new RandomAccessFile(files.get(random.nextInt(files.size())).toFile(), "rw")) {
        long offset = random.nextLong(file.length());
        file.seek(offset);
        int value = file.read();
        file.seek(offset);
        file.write(value ^ (1 << random.nextInt(Byte.SIZE)));
      }
    }
    cluster.startProcess(name);
    Thread.sleep(duration);
  }

  /** Fails every file write of the process, then restarts it as its supervisor would. */
  void fillDisk(String name) throws InterruptedException {
    limitResource(name, "--fsize=0");
  }

  /** Lets the process open no further file or socket, then restarts it. */
  void exhaustFileDescriptors(String name) throws InterruptedException {
    limitResource(name, "--nofile=3:");
  }

  /**
   * Lets the process map no further memory, such as a thread's stack, then restarts it. The limit
   * on processes would not bind root.
   */
  void exhaustThreads(String name) throws InterruptedException {
    limitResource(name, "--as=0:");
  }

  /**
   * Lets the process create, rename and delete no file, then restarts it. Permissions do not bind
   * root or open files, so writes fail as on a full disk.
   */
  void makeDiskReadOnly(String name) throws InterruptedException {
    String directory = cluster.getDataDirectory(name).toString();
    cluster.pauseProcess(name);
    Programs.runProgram("chmod", "-R", "u-w", directory).getOutputOrThrow();
    try {
      applyLimit(name, "--fsize=0");
      cluster.resumeProcess(name);
      Thread.sleep(duration);
      cluster.killProcess(name);
    } finally {
      Programs.runProgram("chmod", "-R", "u+w", directory).getOutputOrThrow();
    }
    cluster.startProcess(name);
  }

  private void limitResource(String name, String limitOption) throws InterruptedException {
    applyLimit(name, limitOption);
    Thread.sleep(duration);
    restartProcess(cluster.getProcess(name));
  }

  private void applyLimit(String name, String limitOption) {
    Programs.runProgram(
            "prlimit", "--pid=" + cluster.findHandle(name).orElseThrow().pid(), limitOption)
        .getOutputOrThrow();
  }

  void restartOnNewPort(String name) {
    cluster.killProcess(name);
    cluster.changePort(name);
    cluster.startProcess(name);
  }

  void skewClock(String name, int skewSeconds) throws InterruptedException {
    ProcessSpec process = cluster.getProcess(name);
    restartProcess(
        process.withEnvironment(
            Map.of(
                "LD_PRELOAD",
                Programs.runProgram("faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD")
                        .getOutputOrThrow()
                    + ":"
                    + process.environment().getOrDefault("LD_PRELOAD", ""),
                "FAKETIME",
                "%+d".formatted(skewSeconds),
                "FAKETIME_DONT_FAKE_MONOTONIC",
                "1",
                "FAKETIME_FORCE_MONOTONIC_FIX",
                "0")));
    new Leaders(cluster).promoteAndWait(process, duration);
    restartProcess(process);
  }

  void killCluster() {
    cluster.killCluster();
    cluster.startCluster();
  }

  void restartEachProcess() {
    for (ProcessSpec process : cluster.listProcesses()) {
      if (process.role() != ProcessRole.OBJECT_STORE) {
        cluster.stopProcess(process.name());
        cluster.startProcess(process.name());
        cluster.waitUntilHealthy(process.name());
      }
    }
  }

  /** Stops and starts another node before the groups can have demoted the killed one. */
  void restartPeerOfDeadNode(String name, Random random) throws InterruptedException {
    cluster.killProcess(name);
    choosePeer(name, random)
        .ifPresent(
            peer -> {
              cluster.stopProcess(peer);
              cluster.startProcess(peer);
            });
    Thread.sleep(duration);
    cluster.startProcess(name);
  }

  /** Kills a second node, which may lose its disk, before, during or after the first's demotion. */
  void crashPeerOfDeadNode(String name, Random random) throws IOException, InterruptedException {
    cluster.killProcess(name);
    Thread.sleep(duration);
    Optional<String> peer = choosePeer(name, random);
    if (peer.isPresent() && random.nextBoolean()) {
      restartWithEmptyDisk(peer.get());
    } else {
      peer.map(cluster::getProcess).ifPresent(this::restartProcess);
    }
    Thread.sleep(duration);
    cluster.startProcess(name);
  }

  private Optional<String> choosePeer(String name, Random random) {
    List<ProcessSpec> nodes = new ArrayList<>(cluster.listProcesses(ProcessRole.NODE));
    Collections.shuffle(nodes, random);
    return nodes.stream().map(ProcessSpec::name).filter(node -> !node.equals(name)).findFirst();
  }

  void restartProcess(ProcessSpec process) {
    cluster.killProcess(process.name());
    cluster.updateProcess(process.name(), _ -> process);
    cluster.startProcess(process.name());
  }
}
