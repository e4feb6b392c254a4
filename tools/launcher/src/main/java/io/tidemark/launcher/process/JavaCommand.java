package io.tidemark.launcher.process;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import com.google.common.io.Resources;
import io.tidemark.launcher.plan.ClusterPlan;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.runtime.text.Addresses;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.util.Environment;

/** Builds commands that run {@code tidemark} with the JDK and the class path of this process. */
public final class JavaCommand {
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();
  private static final String MAIN_CLASS = "io.tidemark.cli.Main";

  /** A test JVM sets the property to the packaged program, because its own class path differs. */
  private static final String CLASS_PATH =
      System.getProperty("tidemark.class.path", System.getProperty("java.class.path"));

  /** The ahead-of-time cache that was created for {@link #CLASS_PATH}. */
  static final @Nullable String STARTUP_CACHE = System.getProperty("tidemark.startup.cache");

  private static final List<String> BASE_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseCompactObjectHeaders",
          "-Djdk.nio.maxCachedBufferSize=1048576",
          "-Xlog:disable",
          "-Xlog:all=warning,aot*=off,cds*=off:stderr",
          "--class-path=" + CLASS_PATH);

  private JavaCommand() {}

  /** Returns the command line of {@code tidemark arguments...} in a new JVM. */
  public static List<String> createCommand(List<String> jvmOptions, List<String> arguments) {
    List<String> command = new ArrayList<>(List.of(JAVA));
    command.addAll(listCommonOptions());
    command.addAll(jvmOptions);
    command.add(MAIN_CLASS);
    command.addAll(arguments);
    return command;
  }

  /** Returns the command line of {@code mainClass} in a JVM without an ahead-of-time cache. */
  static List<String> createUncachedCommand(List<String> jvmOptions, String mainClass) {
    return ImmutableList.<String>builder()
        .add(JAVA)
        .addAll(BASE_OPTIONS)
        .addAll(jvmOptions)
        .add(mainClass)
        .build();
  }

  /** Appends the {@code server} command of {@code process}, with its JVM options in a file. */
  static void configureProcess(
      ProcessBuilder builder, ClusterDirectory directory, ClusterPlan plan, ProcessSpec process)
      throws IOException {
    Path runDirectory = directory.getRunDirectory(process);
    List<String> options = listCommonOptions();
    options.add("-XX:+ExitOnOutOfMemoryError");
    options.add("-XX:ErrorFile=" + runDirectory.resolve("crash.log"));
    options.add("-Djava.io.tmpdir=" + runDirectory);
    options.add(
        "-Djava.library.path=" + extractRocksDbLibrary(directory.getNativeLibraryDirectory()));
    if (process.role() == ProcessRole.NODE) {
      options.addAll(new NodeAotCache(directory).listJvmOptions());
    }
    options.addAll(process.jvmOptions());
    Path optionsFile =
        Files.writeString(
            runDirectory.resolve("jvm.options"),
            options.stream().map(JavaCommand::quoteOption).collect(joining("\n")));

    builder.command().addAll(List.of(JAVA, "@" + optionsFile, MAIN_CLASS));
    builder.command().addAll(listServerArguments(directory, plan, process));
  }

  /** Returns the arguments with which {@code tidemark} runs {@code process}. */
  public static List<String> listServerArguments(
      ClusterDirectory directory, ClusterPlan plan, ProcessSpec process) {
    String listenHost = process.getListenHost();
    List<String> command = new ArrayList<>(List.of("server", process.role().toString()));
    command.add("--name=" + process.name());
    command.add("--cluster=" + directory.getConfigFile());
    command.add("--data-directory=" + directory.getDataDirectory(plan, process));
    command.add("--listen=" + Addresses.formatAddress(listenHost, process.port()));
    command.add("--advertise=" + process.getAddress());
    command.add("--http-listen=" + Addresses.formatAddress(listenHost, process.httpPort()));
    command.addAll(process.arguments());
    return command;
  }

  private static List<String> listCommonOptions() {
    List<String> options = new ArrayList<>(BASE_OPTIONS);
    if (STARTUP_CACHE != null) {
      options.add("-XX:AOTCache=" + STARTUP_CACHE);
    }
    return options;
  }

  /**
   * Extracts the library once for all processes, and returns its directory. Otherwise each process
   * maps a private copy, and leaves it behind when it is killed.
   */
  private static Path extractRocksDbLibrary(Path parentDirectory) throws IOException {
    String fileName = Environment.getJniLibraryFileName("rocksdb");
    URLConnection resource = Resources.getResource(fileName).openConnection();
    // The URL contains the version, so an upgrade does not find the previous library.
    Path directory =
        parentDirectory.resolve(Integer.toHexString(resource.getURL().toString().hashCode()));
    if (Files.notExists(directory.resolve(fileName))) {
      Path temporaryFile =
          Files.createTempFile(Files.createDirectories(directory), fileName, ".tmp");
      try (InputStream library = resource.getInputStream()) {
        Files.copy(library, temporaryFile, REPLACE_EXISTING);
      }
      Files.move(temporaryFile, directory.resolve(fileName), ATOMIC_MOVE);
    }
    return directory;
  }

  /** Quotes {@code option} for the argument file of the {@code java} launcher. */
  private static String quoteOption(String option) {
    return '"' + option.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
  }
}
