package io.tidemark.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.election.ElectionListener;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.placement.metadata.TimestampBound;
import io.tidemark.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.curator.test.TestingServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreMetadataTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private TestingServer server;
  private MetadataClient first;
  private MetadataClient second;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    server = PlacementServerTest.startZooKeeper(directory);
    var config =
        ClusterConfig.create("test", List.of(server.getConnectString()), List.of(), List.of());
    first = MetadataClient.connect(config, TIMEOUT, TIMEOUT);
    second = MetadataClient.connect(config, TIMEOUT, TIMEOUT);
  }

  @AfterEach
  void stopServer() throws IOException {
    first.close();
    second.close();
    server.close();
  }

  @Test
  void groupTableSurvivesSerialization() {
    GroupTable expected =
        StoreMetadata.of(first)
            .getGroupTable()
            .updateValue(_ -> GroupTable.EMPTY.withNewGroup(List.of("a", "b", "c"), "b"));
    assertThat(StoreMetadata.of(second).getGroupTable().readValue()).isEqualTo(expected);
  }

  @Test
  void readerOfTheGroupTableKeepsTheGroupsThatAChangeOmits() {
    var writer = StoreMetadata.of(first).getGroupTable();
    var reader = StoreMetadata.of(second).getGroupTable();
    writer.updateValue(
        _ -> GroupTable.EMPTY.withNewGroup(List.of("a"), "a").withNewGroup(List.of("a", "b"), "a"));
    GroupTable known = reader.readValue();

    GroupTable expected =
        writer.updateValue(
            _ ->
                known
                    .withAssignment(known.groups().getLast().withPreferredLeader("b"))
                    .withNewGroup(List.of("c"), "c"));

    assertThat(reader.readValue()).isEqualTo(expected);
    assertThat(reader.readValue().groups().getFirst()).isSameAs(known.groups().getFirst());
  }

  @Test
  void storesGroupTableOfThreeThousandNodes() {
    GroupTable table = GroupTable.EMPTY;
    for (int index = 0; index < 3000; index++) {
      List<String> replicas =
          IntStream.range(index, index + 3).mapToObj("node-%027d"::formatted).toList();
      table = table.withNewGroup(replicas, replicas.getFirst());
    }
    GroupTable expected = table;
    StoreMetadata.of(first).getGroupTable().updateValue(_ -> expected);
    assertThat(StoreMetadata.of(second).getGroupTable().readValue()).isEqualTo(expected);
  }

  @Test
  void onlyTheCurrentTermRaisesTheTimestampBound() throws InterruptedException {
    BlockingQueue<Term> terms = new LinkedBlockingQueue<>();
    var listener =
        new ElectionListener() {
          @Override
          public void startTerm(Term term) {
            terms.add(term);
          }

          @Override
          public void endTerm(Term term) {}
        };
    TimestampBound bound = StoreMetadata.of(first).getTimestampBound();
    Term oldTerm;
    try (var _ = first.getElection(MemberRole.PLACEMENT).joinElection("first", listener)) {
      oldTerm = terms.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      assertThat(bound.raiseBound(oldTerm, 100)).isTrue();
      assertThat(bound.raiseBound(oldTerm, 50)).isTrue();
    }
    try (var _ = second.getElection(MemberRole.PLACEMENT).joinElection("second", listener)) {
      assertThat(terms.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isNotNull();
      assertThat(bound.raiseBound(oldTerm, 200)).isFalse();
      assertThat(StoreMetadata.of(second).getTimestampBound().readBound()).isEqualTo(100);
    }
  }
}
