package io.tidemark.cli.cluster;

import io.tidemark.api.InvalidInputException;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.metadata.ClusterVersion;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cluster version}. */
@Command(
    name = "version",
    description =
        "Show the cluster's protocol version, and the processes that an upgrade still waits for.",
    footer = "  tidemark cluster version --cluster admin.toml")
final class ClusterVersionCommand extends BaseCommand {
  private record Result(int protocolVersion, List<String> outdatedProcesses) {}

  @Mixin private ClusterOption clusterOption;

  @Option(
      names = "--forget",
      paramLabel = "NAME",
      description =
          "First delete the record of a placement server, coordinator or compactor that will never run again.")
  private @Nullable String retiredName;

  @Override
  protected void execute() {
    try (MetadataClient metadata = MetadataClient.connect(clusterOption.loadConfig())) {
      if (retiredName != null) {
        forgetProcess(metadata.getMembership(), retiredName);
      }
      ClusterVersion version = metadata.getClusterVersion();
      List<String> outdatedProcesses = version.activateLatestVersion();
      int number = version.getActiveVersion().getNumber();
      printResult(
          new Result(number, outdatedProcesses),
          "Protocol version %d is active.".formatted(number)
              + (outdatedProcesses.isEmpty()
                  ? ""
                  : " The upgrade waits for %s.".formatted(String.join(", ", outdatedProcesses))));
    }
  }

  private static void forgetProcess(Membership membership, String name) {
    Member member =
        membership
            .readMember(name)
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        "the cluster has no process named '%s'".formatted(name)));
    if (member.role() == MemberRole.NODE) {
      throw new InvalidInputException("'%s' is a node; use 'node remove'".formatted(name));
    }
    if (membership.readLiveNames().contains(name)) {
      throw new InvalidInputException("process '%s' is running; stop it first".formatted(name));
    }
    membership.removeMember(name);
  }
}
