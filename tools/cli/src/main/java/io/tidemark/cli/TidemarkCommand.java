package io.tidemark.cli;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import io.tidemark.cli.backup.BackupCommand;
import io.tidemark.cli.backup.ExportCommand;
import io.tidemark.cli.backup.RestoreCommand;
import io.tidemark.cli.backup.RollbackCommand;
import io.tidemark.cli.bench.BenchCommand;
import io.tidemark.cli.bench.DemoCommand;
import io.tidemark.cli.chaos.ChaosCommand;
import io.tidemark.cli.cluster.ClusterCommand;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.cli.group.GroupCommand;
import io.tidemark.cli.keyset.KeysetCommand;
import io.tidemark.cli.kv.KvCommand;
import io.tidemark.cli.metadata.MetadataCommand;
import io.tidemark.cli.node.NodeCommand;
import io.tidemark.cli.region.RegionCommand;
import io.tidemark.cli.server.ServerCommand;
import io.tidemark.cli.standby.StandbyCommand;
import io.tidemark.cli.task.TaskCommand;
import io.tidemark.cli.tls.TlsCommand;
import io.tidemark.cli.workload.WorkloadCommand;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The root of the command tree. */
@Command(
    name = "tidemark",
    description =
        "Continuous log backup and point-in-time restore for a sharded transactional key-value store.",
    versionProvider = TidemarkCommand.VersionProvider.class,
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      ExitCode.SUCCESS + ":Success",
      ExitCode.FAILURE + ":Failure",
      ExitCode.USAGE_ERROR + ":Usage error",
      ExitCode.DAMAGED_BACKUP + ":The backup is damaged or incomplete"
    },
    footerHeading = "%nExamples:%n",
    footer = {"  tidemark demo", "  tidemark cluster up --directory ./cluster --nodes 3"})
final class TidemarkCommand {
  /** In the order of the help text. */
  private static final ImmutableList<Class<?>> SUBCOMMANDS =
      ImmutableList.of(
          DemoCommand.class,
          ClusterCommand.class,
          TaskCommand.class,
          RestoreCommand.class,
          RollbackCommand.class,
          StandbyCommand.class,
          ExportCommand.class,
          BackupCommand.class,
          KvCommand.class,
          ServerCommand.class,
          RegionCommand.class,
          GroupCommand.class,
          TlsCommand.class,
          KeysetCommand.class,
          WorkloadCommand.class,
          BenchCommand.class,
          ChaosCommand.class,
          NodeCommand.class,
          MetadataCommand.class,
          CompletionCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help and exit.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version and exit.")
  boolean versionRequested;

  /**
   * Adds to {@code root} only the commands that {@code arguments} can select. Building the model of
   * every command would dominate the start-up time.
   */
  static void addSubcommands(CommandLine root, List<String> arguments) {
    Optional<Class<?>> group = findCommand(SUBCOMMANDS, arguments, 0);
    Optional<Class<?>> member =
        group.flatMap(
            type ->
                findCommand(
                    List.of(type.getAnnotation(Command.class).subcommands()), arguments, 1));
    if (member.isPresent()) {
      var groupLine = new CommandLine(CommandSpec.create());
      root.addSubcommand(arguments.getFirst(), groupLine);
      groupLine.addSubcommand(member.get());
    } else {
      group.ifPresentOrElse(root::addSubcommand, () -> SUBCOMMANDS.forEach(root::addSubcommand));
    }
  }

  private static Optional<Class<?>> findCommand(
      List<Class<?>> commands, List<String> arguments, int nameIndex) {
    return commands.stream()
        .filter(
            type ->
                nameIndex < arguments.size()
                    && type.getAnnotation(Command.class).name().equals(arguments.get(nameIndex)))
        .findFirst();
  }

  /** Reads the version from the manifest of the JAR file. */
  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = TidemarkCommand.class.getPackage().getImplementationVersion();
      return new String[] {"tidemark " + requireNonNullElse(version, "(not packaged)")};
    }
  }
}
