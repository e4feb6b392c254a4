package io.tidemark.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.store.ClientAdapter;
import io.tidemark.api.store.ShardedAdapter;
import io.tidemark.api.store.SidecarAdapter;
import io.tidemark.cli.option.ConfigSettingOption;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.HostList;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.SplitKeys;
import io.tidemark.launcher.tls.CertificateAuthority;
import io.tidemark.runtime.config.ClusterConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code cluster up} that apply when it creates a cluster. */
final class NewClusterOptions {
  /** Several hosts must agree on their ports, so they cannot search for free ones. */
  private static final int MULTI_HOST_BASE_PORT = 7400;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "The number of storage nodes. Default: 3.")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--source",
      paramLabel = "URL",
      description =
          "Run only the backup, with two sidecar agents, for a store that an adapter connects, such as etcd://HOST:PORT.")
  private @Nullable String sourceUrl;

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "The number of coordinators. Default: 3.")
  private @Nullable Integer coordinatorCount;

  @Option(
      names = "--compactors",
      paramLabel = "N",
      description = "The number of compactors. Default: 1.")
  private @Nullable Integer compactorCount;

  @Option(
      names = "--metadata-servers",
      paramLabel = "N",
      description = "The number of metadata servers. Default: 3.")
  private @Nullable Integer metadataCount;

  @Option(
      names = "--placement-servers",
      paramLabel = "N",
      description = "The number of placement servers. Default: 2.")
  private @Nullable Integer placementCount;

  @Option(
      names = "--regions",
      paramLabel = "N",
      description = "Divide the keys of the ledger workload evenly into N regions. Default: 1.")
  private @Nullable Integer regionCount;

  @Option(
      names = "--split-keys",
      paramLabel = "FILE",
      description = "The region boundaries, one hex key per line.")
  private @Nullable Path splitKeysFile;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The first of the consecutive ports to use. Default: a free range, or "
              + MULTI_HOST_BASE_PORT
              + " with --hosts.")
  private @Nullable Integer basePort;

  @Option(
      names = "--no-object-store",
      description = "Do not start MinIO. The processes inherit the AWS variables of this command.")
  private boolean noObjectStore;

  @Option(
      names = "--object-store-directory",
      paramLabel = "DIRECTORY",
      description = "Keep MinIO's data here instead of in the cluster directory.")
  private @Nullable Path objectStoreDirectory;

  @Mixin private ConfigSettingOption overrideOption;

  @Option(
      names = "--lightweight",
      description =
          "Use JVM settings that warm up with less CPU time but have a lower peak throughput.")
  private boolean lightweight;

  @Option(
      names = "--jvm-option",
      paramLabel = "ROLE:OPTION",
      description = "Add a JVM option to the processes of a role, such as node:-Xmx2g. Repeatable.")
  private List<String> jvmOptions = new ArrayList<>();

  @Option(
      names = "--hosts",
      paramLabel = "FILE",
      description =
          "Distribute the cluster over the machines in FILE, one 'HOST [roles=ROLE,...|none] [zone=ZONE]' per line. Run the same command on each of them. Requires --host and --cluster-id.")
  private @Nullable Path hostsFile;

  @Option(names = "--host", paramLabel = "HOST", description = "This machine's entry in --hosts.")
  private @Nullable String hostName;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "An ID that no other cluster has had. Default: a random one.")
  private @Nullable String clusterId;

  @Option(
      names = "--tls-directory",
      paramLabel = "DIRECTORY",
      description = "Use mutual TLS with the certificates that 'tls create-ca' wrote there.")
  private @Nullable Path tlsDirectory;

  @Option(
      names = "--insecure",
      description =
          "Allow ports without TLS on --hosts: MinIO's, and without --tls-directory all others. Anyone who can connect to those others has full access.")
  private boolean insecure;

  @Nullable Integer getNodeCount() {
    return nodeCount;
  }

  /** Refuses a source or a protection that the existing cluster of {@code config} lacks. */
  void checkExistingCluster(ClusterConfig config) {
    if (sourceUrl != null && !sourceUrl.equals(config.source())) {
      throw new InvalidInputException(
          "--source is %s, but the existing cluster backs up %s"
              .formatted(sourceUrl, requireNonNullElse(config.source(), "its own store")));
    }
    if (tlsDirectory != null && config.tls() == null) {
      throw new InvalidInputException(
          "--tls-directory is %s, but the existing cluster has no TLS; create a new cluster in another --directory"
              .formatted(tlsDirectory));
    }
  }

  /** Returns the options, or throws {@link InvalidInputException} if they are inconsistent. */
  ClusterOptions toClusterOptions() {
    ClusterOptions options =
        new ClusterOptions()
            .setObjectStore(!noObjectStore)
            .setInsecure(insecure)
            .setLightweight(lightweight)
            .addConfigOverrides(overrideOption.getOverrides());
    applyProcessCounts(options);
    if (sourceUrl != null) {
      if (nodeCount != null || placementCount != null) {
        throw new InvalidInputException("--source excludes --nodes and --placement-servers");
      }
      switch (ClientAdapter.loadAdapter(sourceUrl)) {
        case SidecarAdapter adapter -> adapter.openSource(sourceUrl).close();
        case ShardedAdapter adapter -> adapter.openSource(sourceUrl).close();
      }
      options.setSource(sourceUrl);
    }
    applyRegions(options);
    applyHosts(options);
    if (clusterId != null) {
      options.setClusterId(clusterId);
    }
    if (tlsDirectory != null) {
      options.setAuthority(new CertificateAuthority(tlsDirectory));
    }
    if (basePort != null) {
      options.setBasePort(basePort);
    }
    if (objectStoreDirectory != null) {
      options.setObjectStoreDirectory(objectStoreDirectory);
    }
    for (String jvmOption : jvmOptions) {
      String[] fields = jvmOption.split(":", 2);
      if (fields.length != 2) {
        throw new InvalidInputException("--jvm-option must be ROLE:OPTION: '" + jvmOption + "'");
      }
      options.addJvmOption(ProcessRole.parseRole(fields[0]), fields[1]);
    }
    return options;
  }

  private void applyProcessCounts(ClusterOptions options) {
    applyProcessCount(options, ProcessRole.NODE, nodeCount);
    applyProcessCount(options, ProcessRole.COORDINATOR, coordinatorCount);
    applyProcessCount(options, ProcessRole.COMPACTOR, compactorCount);
    applyProcessCount(options, ProcessRole.METADATA, metadataCount);
    applyProcessCount(options, ProcessRole.PLACEMENT, placementCount);
  }

  private static void applyProcessCount(
      ClusterOptions options, ProcessRole role, @Nullable Integer count) {
    if (count != null) {
      options.setProcessCount(role, count);
    }
  }

  private void applyRegions(ClusterOptions options) {
    if (regionCount != null && splitKeysFile != null) {
      throw new InvalidInputException("--regions and --split-keys are mutually exclusive");
    } else if (regionCount != null) {
      options.setRegionCount(regionCount);
    } else if (splitKeysFile != null) {
      options.setSplitKeys(SplitKeys.readFile(splitKeysFile));
    }
  }

  private void applyHosts(ClusterOptions options) {
    if (hostsFile != null && hostName != null && clusterId != null) {
      options.setHosts(HostList.readFile(hostsFile), hostName).setBasePort(MULTI_HOST_BASE_PORT);
    } else if (hostsFile != null || hostName != null) {
      throw new InvalidInputException("--hosts, --host and --cluster-id must be given together");
    }
  }
}
