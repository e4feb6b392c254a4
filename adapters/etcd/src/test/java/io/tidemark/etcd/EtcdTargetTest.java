package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Lease;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.source.Row;
import io.tidemark.etcd.proto.TxnRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EtcdTargetTest {
  private static final Optional<String> PROGRESS = Optional.of("progress");

  @AutoClose private static EtcdCluster etcd;

  private final List<TxnRequest> sentRequests = new ArrayList<>();
  private final EtcdClient client = new EtcdClient(EtcdUrl.parse(etcd.getUrl()));

  @AutoClose
  private final EtcdTarget target =
      new EtcdTarget(client) {
        @Override
        boolean commitTransaction(TxnRequest.Builder request) {
          sentRequests.add(request.build());
          return super.commitTransaction(request);
        }
      };

  @BeforeAll
  static void startEtcd(@TempDir Path directory) throws IOException {
    etcd = new EtcdCluster(directory, 1, "--max-txn-ops=16");
  }

  @Test
  void delayedCreationOfTheProgressKeyFailsAfterTheRestore() {
    assertThat(target.replaceProgress(Optional.empty(), PROGRESS)).isTrue();
    assertThat(target.replaceProgress(PROGRESS, Optional.empty())).isTrue();

    assertThatThrownBy(() -> target.commitTransaction(sentRequests.getFirst().toBuilder()))
        .hasMessageContaining("lease not found");

    assertThat(target.readProgress()).isEmpty();
  }

  @Test
  void halvesATransactionWithTooManyOperations() {
    List<Row> rows =
        IntStream.range(100, 200)
            .mapToObj(index -> new Row(Key.ofUtf8("row/" + index), ByteString.EMPTY))
            .toList();
    assertThat(target.replaceProgress(Optional.empty(), PROGRESS)).isTrue();
    try {
      target.writeRows(rows);
    } finally {
      assertThat(target.replaceProgress(PROGRESS, Optional.empty())).isTrue();
    }

    assertThat(etcd.readState("row/", 0)).hasSameSizeAs(rows);
  }

  @Test
  void replacesALeaseThatEndsBeforeItsLastRowIsWritten() {
    var lease = new Lease(7, 3600);
    Key firstKey = Key.ofUtf8("leased/1");
    var smallRow = new Row(Key.ofUtf8("leased/2"), ByteString.EMPTY, lease);
    // The default of --max-request-bytes admits this value in a put, but not in a transaction.
    var largeRow =
        new Row(Key.ofUtf8("leased/3"), ByteString.copyFrom(new byte[(1536 << 10) - 63]), lease);
    assertThat(target.replaceProgress(Optional.empty(), PROGRESS)).isTrue();
    try {
      target.writeRows(List.of(new Row(firstKey, ByteString.EMPTY, lease)));
      Key previousKey = firstKey;
      for (Row row : List.of(smallRow, largeRow)) {
        Leases.revokeLease(client, readLeaseId(previousKey));

        assertThatThrownBy(() -> target.writeRows(List.of(row)))
            .isInstanceOf(UnavailableException.class);
        target.writeRows(List.of(row));

        assertThat(Leases.readTtlSeconds(client, readLeaseId(row.key()))).hasValue(3600);
        previousKey = row.key();
      }
    } finally {
      assertThat(target.replaceProgress(PROGRESS, Optional.empty())).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void processesOfOneRestoreShareAndRenewALease(boolean usesProxy) throws IOException {
    var lease = new Lease(8, 3600);
    var firstRow = new Row(Key.ofUtf8("shared/1"), ByteString.EMPTY, lease);
    var secondRow = new Row(Key.ofUtf8("shared/2"), ByteString.EMPTY, lease);
    String url = usesProxy ? etcd.startGrpcProxy() : etcd.getUrl();
    assertThat(target.replaceProgress(Optional.empty(), PROGRESS)).isTrue();
    long leaseId;
    try (var resumedTarget = new EtcdTarget(new EtcdClient(EtcdUrl.parse(url)))) {
      target.writeRows(List.of(firstRow));
      leaseId = readLeaseId(firstRow.key());
      await().atMost(Duration.ofMinutes(1)).until(() -> etcd.readRemainingSeconds(leaseId) < 3598);
      assertThat(Waits.awaitAvailable(() -> resumedTarget.replaceProgress(PROGRESS, PROGRESS)))
          .isTrue();
      var stopwatch = Stopwatch.createStarted();

      resumedTarget.writeRows(List.of(secondRow));

      assertThat(readLeaseId(secondRow.key())).isEqualTo(leaseId).isNotEqualTo(lease.id());
      assertThat(etcd.readRemainingSeconds(leaseId) + stopwatch.elapsed().toSeconds())
          .isGreaterThanOrEqualTo(3599);
    } finally {
      assertThat(target.replaceProgress(PROGRESS, Optional.empty())).isTrue();
    }

    assertThat(target.replaceProgress(Optional.empty(), PROGRESS)).isTrue();
    target.writeRows(List.of(secondRow));
    assertThat(target.replaceProgress(PROGRESS, Optional.empty())).isTrue();
    assertThat(readLeaseId(secondRow.key()))
        .as("the lease of a later restore")
        .isNotEqualTo(leaseId);
  }

  private long readLeaseId(Key key) {
    return target.scanRows(KeyRange.ofKey(key), 1).getFirst().lease().id();
  }

  @Test
  void beginsNoPutAfterTheTargetHasRefusedALargeRow() {
    var rows = List.of(new Row(Key.ofUtf8("oversized"), ByteString.copyFrom(new byte[1_700_000])));
    assertThat(target.replaceProgress(Optional.empty(), PROGRESS)).isTrue();
    try {
      assertThatThrownBy(() -> target.writeRows(rows)).hasMessageContaining("cannot hold");
      long revision = etcd.readRevision();

      assertThatThrownBy(() -> target.writeRows(rows)).hasMessageContaining("cannot hold");

      assertThat(etcd.readRevision()).isEqualTo(revision);
    } finally {
      assertThat(target.replaceProgress(PROGRESS, Optional.empty())).isTrue();
    }
  }

  @Test
  void noRestoreEndsWhileThePutOfALargeRowMayArrive() {
    // The default of --max-request-bytes admits this value in a put, but not in a transaction.
    var row = new Row(Key.ofUtf8("large"), ByteString.copyFrom(new byte[(1536 << 10) - 50]));
    List<Throwable> refusals = new ArrayList<>();
    try (var delayedTarget =
        new EtcdTarget(new EtcdClient(EtcdUrl.parse(etcd.getUrl()))) {
          private boolean isWriting;

          @Override
          public void writeRows(List<Row> rows) {
            isWriting = true;
            super.writeRows(rows);
          }

          @Override
          boolean commitTransaction(TxnRequest.Builder request) {
            boolean isCommitted = super.commitTransaction(request);
            if (isWriting && refusals.isEmpty()) {
              // Between the check and the put, another process tries to end the restore.
              refusals.add(
                  catchThrowable(() -> target.replaceProgress(PROGRESS, Optional.empty())));
            }
            return isCommitted;
          }
        }) {
      assertThat(delayedTarget.replaceProgress(Optional.empty(), PROGRESS)).isTrue();
      delayedTarget.writeRows(List.of(row, row));
    }

    assertThat(refusals.getFirst()).hasMessageContaining("is unanswered");
    assertThat(target.replaceProgress(PROGRESS, Optional.empty())).isTrue();
    assertThat(target.scanRows(KeyRange.ofKey(row.key()), 4 << 20)).containsExactly(row);
    assertThat(etcd.readState("/tidemark/", 0)).isEmpty();
  }

  /** The put has no answer, so it could arrive after the restore and overwrite a later write. */
  @Test
  void noRestoreEndsAfterThePutOfALargeRowIsUnanswered() throws IOException {
    var row = new Row(Key.ofUtf8("delayed"), ByteString.copyFrom(new byte[(1536 << 10) - 52]));
    try (var proxy = new FaultyProxy(etcd.getUrl(), Double.MAX_VALUE);
        var delayedTarget =
            new EtcdTarget(new EtcdClient(EtcdUrl.parse(proxy.getUrl()))) {
              private boolean isWriting;

              @Override
              public void writeRows(List<Row> rows) {
                isWriting = true;
                super.writeRows(rows);
              }

              @Override
              boolean commitTransaction(TxnRequest.Builder request) {
                boolean isCommitted = super.commitTransaction(request);
                if (isWriting) {
                  isWriting = false;
                  proxy.dropOpenConnections();
                }
                return isCommitted;
              }
            }) {
      assertThat(delayedTarget.replaceProgress(Optional.empty(), PROGRESS)).isTrue();
      assertThatThrownBy(() -> delayedTarget.writeRows(List.of(row)))
          .hasMessageContaining("is unanswered");
    }

    for (Optional<String> replacement : List.of(Optional.<String>empty(), PROGRESS)) {
      assertThatThrownBy(() -> target.replaceProgress(PROGRESS, replacement))
          .hasMessageContaining("is unanswered");
    }
    assertThat(target.readProgress()).isEqualTo(PROGRESS);

    etcd.commitWrites(Map.of(Key.ofUtf8("/tidemark/unfinished-restore-put"), Optional.empty()));
    assertThat(target.replaceProgress(PROGRESS, PROGRESS)).isTrue();
    target.writeRows(List.of(row));
    assertThat(target.replaceProgress(PROGRESS, Optional.empty())).isTrue();
    assertThat(target.scanRows(KeyRange.ofKey(row.key()), 4 << 20)).containsExactly(row);
  }
}
