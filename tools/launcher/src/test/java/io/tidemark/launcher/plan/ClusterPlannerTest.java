package io.tidemark.launcher.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.launcher.process.ClusterDirectory;
import io.tidemark.launcher.tls.CertificateAuthority;
import io.tidemark.storage.StorageUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterPlannerTest {
  private static final Machine MACHINE = new Machine(32, 128 << 10);
  private static final int BASE_PORT = 7400;
  private static final Map<String, String> CREDENTIALS =
      Map.of("MINIO_ROOT_USER", "user", "MINIO_ROOT_PASSWORD", "password");

  @TempDir Path directory;

  @Test
  void fiveNodesUseFewerThanOneHundredDistinctPorts() {
    ClusterOptions options = new ClusterOptions().setNodeCount(5);
    assertThat(ClusterPlanner.countPorts(options)).isLessThan(100);
    assertThat(createPlan(options).processes())
        .extracting(ProcessSpec::httpPort)
        .doesNotHaveDuplicates()
        .allMatch(
            port -> port >= BASE_PORT && port < BASE_PORT + ClusterPlanner.countPorts(options));
  }

  @Test
  void storageUrlOfADirectoryWithASpaceNamesThatDirectory() throws IOException {
    Path root = directory.toRealPath().resolve("my cluster");
    ClusterPlan plan = createPlan(new ClusterOptions().setObjectStore(false));

    assertThat(StorageUrl.parse(new ClusterDirectory(root).getStorageUrl(plan)))
        .isEqualTo(new StorageUrl.Directory(root.resolve("backup")));
  }

  @Test
  void hostsDivideProcessesAndAgreeOnConfiguration() throws IOException {
    HostList hosts =
        readHosts(
            """
            # The control plane
            control roles=metadata,placement,coordinator,compactor,object-store

            store-a zone=east
            store-b zone=west
            load roles=none
            """);
    assertThat(createPlan(createOptions(hosts, "store-a")).processes())
        .extracting(ProcessSpec::name)
        .containsExactly("node-1", "node-3");
    assertThat(createPlan(createOptions(hosts, "store-b")).getProcess("node-2").arguments())
        .contains("--host=store-b", "--zone=west");
    assertThat(createPlan(createOptions(hosts, "control")).processes())
        .noneMatch(process -> process.role() == ProcessRole.NODE);

    ClusterPlan loadPlan = createPlan(createOptions(hosts, "load"));
    assertThat(loadPlan.processes()).isEmpty();
    assertThat(loadPlan.environment()).containsEntry("AWS_ENDPOINT_URL", "http://control:7400");
    assertThat(createPlanner(createOptions(hosts, "load")).getConfig())
        .isEqualTo(createPlanner(createOptions(hosts, "control")).getConfig());
  }

  @Test
  void refusesSeveralHostsWithoutTlsOrSharedCredentials() throws IOException {
    ClusterOptions options = createOptions(readHosts("a\nb\n"), "a");
    assertThatThrownBy(() -> createPlanner(options).createPlan(Map.of()))
        .hasMessageContaining("MINIO_ROOT_PASSWORD");
    assertThatThrownBy(() -> createPlan(options.setInsecure(false)))
        .hasMessageContaining("--insecure");
    assertThatThrownBy(() -> createPlan(options.setAuthority(new CertificateAuthority(directory))))
        .hasMessageContaining("MinIO would serve plain HTTP");
  }

  @Test
  void denseMachineGetsLightweightNodesAndLongerTimeouts() {
    ClusterOptions dense = new ClusterOptions().setNodeCount(300);
    assertThat(createPlan(dense).getProcess("node-1").jvmOptions())
        .contains("-Xmx256m", "-XX:TieredStopAtLevel=1");
    assertThat(createPlan(dense).getProcess("coordinator-1").jvmOptions())
        .doesNotContain("-XX:TieredStopAtLevel=1");
    assertThat(createPlanner(dense).getConfig().store().electionTimeout())
        .isEqualTo(Duration.ofSeconds(5));

    dense.addConfigOverrides(Map.of("store.election_timeout", "2s"));
    assertThat(createPlanner(dense).getConfig().store().electionTimeout())
        .isEqualTo(Duration.ofSeconds(2));
  }

  @Test
  void onlyNodeOfMachineUsesNoMoreProcessorsThanExist() {
    assertThat(new Machine(3, 12_288).selectJvmOptions(ProcessRole.NODE, 1, false))
        .contains("-XX:ActiveProcessorCount=3");
  }

  @Test
  void reducesInliningOnlyIfNodesHaveFewCores() {
    assertThat(new Machine(8, 32_768).selectJvmOptions(ProcessRole.NODE, 5, false))
        .contains("-XX:MaxInlineLevel=6");
    assertThat(new Machine(8, 32_768).selectJvmOptions(ProcessRole.NODE, 2, false))
        .doesNotContain("-XX:MaxInlineLevel=6");
  }

  @ParameterizedTest
  @CsvSource({"2, 5, false", "8, 75, true", "32, 300, true", "64, 40, false"})
  void isDenseOnlyWithManyNodesThatOutnumberCores(int coreCount, int nodeCount, boolean expected) {
    assertThat(new Machine(coreCount, 32_768).isDense(nodeCount)).isEqualTo(expected);
  }

  @Test
  void dividesLedgerEvenly() {
    assertThat(new ClusterOptions().setRegionCount(4).getSplitKeys())
        .map(Key::toString)
        .containsExactly("a/40000000", "a/80000000", "a/c0000000");
  }

  @Test
  void sortsSplitKeysFromWindowsFile() throws IOException {
    Path file = Files.writeString(directory.resolve("keys"), "\ufeffFF00\r\n\r\n 61 \r\nff00");
    assertThat(SplitKeys.readFile(file))
        .isEqualTo(List.of(Key.parseHex("61"), Key.parseHex("ff00")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a               | host 'a' is listed twice
          b roles=storage | line 2: unknown role 'storage'
          A               | host 'A' is listed twice
          b zone=x zone=y | line 2: the field 'zone' is repeated
          b roles=node zone=x roles=none | line 2: the field 'roles' is repeated
          b east          | line 2: expected roles=ROLE,... or zone=ZONE: 'east'
          b:7400          | line 2: expected a host name or an IP address: 'b:7400'
          """)
  void rejectsInvalidHostLine(String line, String expectedMessage) {
    assertThatThrownBy(() -> readHosts("a\n" + line))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedMessage);
  }

  private HostList readHosts(String text) throws IOException {
    return HostList.readFile(Files.writeString(directory.resolve("hosts"), text));
  }

  private static ClusterOptions createOptions(HostList hosts, String hostName) {
    return new ClusterOptions().setClusterId("test").setHosts(hosts, hostName).setInsecure(true);
  }

  private static ClusterPlanner createPlanner(ClusterOptions options) {
    return new ClusterPlanner(options, BASE_PORT, MACHINE);
  }

  private static ClusterPlan createPlan(ClusterOptions options) {
    return createPlanner(options).createPlan(CREDENTIALS);
  }
}
