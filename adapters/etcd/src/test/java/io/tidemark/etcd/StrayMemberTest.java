package io.tidemark.etcd;

import static io.tidemark.etcd.Waits.awaitAvailable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first member of three restarts as a cluster of its own, with or without its disk. */
class StrayMemberTest {
  @TempDir private Path directory;
  @AutoClose private EtcdCluster etcd;

  @BeforeEach
  void startEtcd() throws IOException {
    etcd = new EtcdCluster(directory, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newSourceAndNewTargetRefuseTheUrl(boolean keepsDisk) {
    etcd.restartAsStray(0, keepsDisk);

    try (ChangeSource source = new EtcdAdapter().openSource(etcd.getUrl());
        BatchTarget target = new EtcdAdapter().openTarget(etcd.getUrl())) {
      for (Callable<?> call : List.<Callable<?>>of(source::readWatermark, target::readProgress)) {
        assertThatThrownBy(() -> awaitAvailable(call))
            .isInstanceOf(InvalidInputException.class)
            .hasMessageContainingAll("different clusters", "member_count=1", "member_count=3");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void openClientSkipsAndReportsTheStray(boolean keepsDisk) {
    try (var client = new EtcdClient(EtcdUrl.parse(etcd.getUrl()))) {
      awaitAvailable(() -> client.readHeader(EtcdClient.CURRENT_REVISION));
      etcd.restartAsStray(0, keepsDisk);

      etcd.putThroughMember(1, "later");

      assertThat(awaitAvailable(() -> client.scanRows(0, KeyRange.ALL, 1)))
          .extracting(Row::key)
          .containsExactly(Key.ofUtf8("later"));
      assertThat(client.describeStrays())
          .singleElement()
          .asString()
          .contains(etcd.getMembersUrl(0).replace("etcd://", ""));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void strayIsNotUsedWhileTheOtherMembersAreDown(boolean keepsDisk) {
    etcd.restartAsStray(0, keepsDisk);
    etcd.killMember(1);
    etcd.killMember(2);

    try (BatchTarget target = new EtcdAdapter().openTarget(etcd.getUrl())) {
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThatThrownBy(target::readProgress)
                      .isInstanceOf(UnavailableException.class)
                      .hasMessageContaining("no single cluster"));
    }
  }

  @Test
  void sourceNeverFollowsAStrayThatHasAddedAMember() {
    try (ChangeSource source = new EtcdAdapter().openSource(etcd.getUrl());
        ChangeSource restartedSource = new EtcdAdapter().openSource(etcd.getUrl())) {
      String historyId = awaitAvailable(source::readWatermark).historyId();
      etcd.restartAsStray(0, /* keepsDisk= */ true);
      etcd.addLearner(0);
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptionsInstanceOf(UnavailableException.class)
          .untilAsserted(
              () ->
                  assertThat(source.readWarnings(historyId))
                      .singleElement()
                      .asString()
                      .contains("member_count=2, and is not used"));

      etcd.killMember(1);
      etcd.killMember(2);

      for (ChangeSource reader : List.of(source, restartedSource)) {
        await()
            .atMost(Duration.ofMinutes(1))
            .ignoreExceptionsInstanceOf(UnavailableException.class)
            .until(() -> reader.readWarnings(historyId).toString().contains("no single cluster"));
        assertThatThrownBy(() -> reader.readWatermark(historyId))
            .isInstanceOf(UnavailableException.class);
      }
    }
  }

  @Test
  void oneOfTwoEndpointsSufficesIfAMemberAdvertisesTheOther() {
    etcd.killMember(0);

    try (BatchTarget target = new EtcdAdapter().openTarget(etcd.getMembersUrl(0, 1))) {
      assertThat(awaitAvailable(target::readProgress)).isEmpty();
    }
  }

  @Test
  void targetWritesNothingToAnotherClusterBehindItsLoadBalancer() throws IOException {
    try (var other = new EtcdCluster(directory, 1);
        var balancer = new FaultyProxy(etcd.getUrl(), Double.MAX_VALUE);
        BatchTarget target = new EtcdAdapter().openTarget(balancer.getUrl())) {
      assertThat(awaitAvailable(target::readProgress)).isEmpty();
      balancer.setTarget(other.getUrl());
      balancer.closeOpenConnections();

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThatThrownBy(target::readProgress)
                      .hasMessageContaining("expected cluster ID"));
      assertThatThrownBy(() -> target.replaceProgress(Optional.empty(), Optional.of("restore")))
          .isInstanceOf(UnavailableException.class);
      assertThat(other.readRevision()).isEqualTo(1);
    }
  }
}
