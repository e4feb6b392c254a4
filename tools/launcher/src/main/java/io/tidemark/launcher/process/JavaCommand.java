package io.tidemark.launcher.process;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import io.tidemark.launcher.plan.ClusterPlan;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.runtime.text.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
          "-Dio.grpc.netty.shaded.io.netty.leakDetection.level=disabled",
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
        "-Djava.library.path="
            + NativeLibraries.prepareDirectory(directory.getNativeLibraryDirectory()));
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

  /** Quotes {@code option} for the argument file of the {@code java} launcher. */
  private static String quoteOption(String option) {
    return '"' + option.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
  }
}
