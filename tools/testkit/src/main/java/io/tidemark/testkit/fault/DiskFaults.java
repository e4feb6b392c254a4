package io.tidemark.testkit.fault;

import com.google.common.io.Resources;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.launcher.process.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Faults that need the library {@code disk_faults.c} in the process. */
public record DiskFaults(LocalCluster cluster, Duration duration) {
  private static final Logger logger = LoggerFactory.getLogger(DiskFaults.class);
  private static final String SOURCE_NAME = "disk_faults.c";

  /** Compiles the library, and preloads it into each server from its next start on. */
  public static void preloadLibrary(LocalCluster cluster) throws IOException {
    Path library = compileLibrary(Files.createDirectories(getJournalDirectory(cluster)));
    for (String name : listServers(cluster)) {
      Map<String, String> variables =
          createEnvironment(library, getJournalDirectory(cluster).resolve(name));
      cluster.updateProcess(name, process -> process.withEnvironment(variables));
    }
  }

  static Path compileLibrary(Path directory) throws IOException {
    Path source =
        Files.write(
            directory.resolve(SOURCE_NAME),
            Resources.toByteArray(Resources.getResource(DiskFaults.class, SOURCE_NAME)));
    Path library = directory.resolve("disk_faults.so");
    Programs.runProgram(
            "gcc", "-O2", "-shared", "-fPIC", "-o", library.toString(), source.toString())
        .getOutputOrThrow();
    return library;
  }

  static Map<String, String> createEnvironment(Path library, Path journalPrefix) {
    return Map.of(
        "LD_PRELOAD", library.toString(), "TIDEMARK_DISK_JOURNAL", journalPrefix.toString());
  }

  /** Blocks every sync of the process, and starts it afterward if it has exited meanwhile. */
  void hangSyncs(String name) throws IOException, InterruptedException {
    Path marker = Files.createFile(getJournalDirectory(cluster).resolve(name + ".hung"));
    Thread.sleep(duration);
    Files.delete(marker);
    if (cluster.findHandle(name).isEmpty()) {
      cluster.startProcess(name);
    }
  }

  /** The connections of the process stay open and silent until it starts again. */
  void cutPower(String name, Random random) throws IOException, InterruptedException {
    cluster.pauseProcess(name);
    Thread.sleep(duration);
    killAndRevertWrites(List.of(name), () -> cluster.killProcess(name), random);
    cluster.startProcess(name);
  }

  /** The object store is killed too, but keeps its writes, as the guarantees assume. */
  void cutClusterPower(Random random) throws IOException {
    killAndRevertWrites(listServers(cluster), cluster::killCluster, random);
    cluster.startCluster();
  }

  private void killAndRevertWrites(List<String> names, Runnable killer, Random random)
      throws IOException {
    Map<String, Path> journalFiles = new LinkedHashMap<>();
    for (String name : names) {
      long pid = cluster.findHandle(name).orElseThrow().pid();
      journalFiles.put(name, getJournalDirectory(cluster).resolve(name + "." + pid));
    }
    killer.run();
    double survivalProbability = random.nextBoolean() ? 0 : 0.5;
    for (Map.Entry<String, Path> entry : journalFiles.entrySet()) {
      int fileCount =
          new DiskJournal(entry.getValue())
              .revertWrites(cluster.getDataDirectory(entry.getKey()), survivalProbability, random);
      Files.delete(entry.getValue());
      logger.info("{} had unsynced writes in {} files", entry.getKey(), fileCount);
    }
  }

  private static List<String> listServers(LocalCluster cluster) {
    return cluster.listProcesses().stream()
        .filter(process -> process.role() != ProcessRole.OBJECT_STORE)
        .map(ProcessSpec::name)
        .toList();
  }

  private static Path getJournalDirectory(LocalCluster cluster) {
    return cluster.getConfigFile().resolveSibling("disk-journals");
  }
}
