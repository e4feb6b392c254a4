package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.etcd.proto.TxnRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevisionBumpTest {
  private static final Optional<String> PROGRESS = Optional.of("progress");

  @AutoClose private EtcdCluster etcd;
  @AutoClose private EtcdTarget target;
  private EtcdClient client;
  private volatile Runnable beforeCommit = () -> {};

  @BeforeEach
  void beginRestore(@TempDir Path directory) throws IOException {
    etcd = new EtcdCluster(directory, 1);
    client = new EtcdClient(EtcdUrl.parse(etcd.getUrl()));
    target =
        new EtcdTarget(client) {
          @Override
          boolean commitTransaction(TxnRequest.Builder request) {
            beforeCommit.run();
            return super.commitTransaction(request);
          }
        };
    assertThat(target.replaceProgress(Optional.empty(), PROGRESS)).isTrue();
  }

  @Test
  void compactsAtTheRequestedRevisionAndIsSafeToRepeat() {
    assertThat(target.raiseVersion(500)).isEqualTo(500);
    assertThat(target.raiseVersion(500)).isEqualTo(500);

    assertThat(client.isCompacted(499)).isTrue();
    assertThat(target.isEmpty()).isTrue();
    assertThat(target.readProgress()).isEqualTo(PROGRESS);
  }

  @Test
  void compactsNothingOnceAnotherClientHasWrittenAKey() {
    beforeCommit =
        () -> etcd.commitWrites(Map.of(Key.ofUtf8("other"), Optional.of(ByteString.EMPTY)));

    assertThatThrownBy(() -> target.raiseVersion(10)).hasMessageContaining("does not compact it");

    assertThat(client.isCompacted(1)).isFalse();
  }

  @Test
  void writesNothingAfterTheRestoreHasEnded() {
    assertThat(target.replaceProgress(PROGRESS, Optional.empty())).isTrue();
    long revision = target.readVersion();

    assertThatThrownBy(() -> target.raiseVersion(10)).hasMessageContaining("ended the restore");

    assertThat(target.readVersion()).isEqualTo(revision);
  }

  @Test
  void namesBothWaysToGoOnIfTheRevisionIsTooFar() {
    long reachableRevision = target.readVersion() + RevisionBump.MAX_WRITE_COUNT;
    target.checkReachable(reachableRevision);

    assertThatThrownBy(() -> target.checkReachable(reachableRevision + 1))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll(
            "--bump-revision %d --mark-compacted".formatted(reachableRevision + 1),
            "--no-bump-revision",
            "kubelets");
  }
}
