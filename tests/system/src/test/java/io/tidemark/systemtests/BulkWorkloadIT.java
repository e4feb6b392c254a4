package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.systemtests.fixture.ClusterExtension;
import io.tidemark.testkit.history.AccountState;
import io.tidemark.testkit.history.LedgerKeys;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs {@code workload bulk} against a cluster. */
class BulkWorkloadIT {
  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(options -> options.setObjectStore(false));

  @Test
  void ledgerHoldsTheReportedWritesAndStaysBalanced() {
    long writeCount =
        fixture
            .getCli()
            .run("workload", "bulk", "--writes=30000", "--prefix=a/00", "--json")
            .readJson()
            .get("committed_writes")
            .asLong();

    assertThat(writeCount).isBetween(30_000L, 34_000L);
    try (var client = TidemarkClient.connect(fixture.getCluster().loadConfig())) {
      List<AccountState> accounts =
          client
              .openSnapshot()
              .scan(KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8("a/00"))))
              .filter(pair -> LedgerKeys.isBalanceKey(pair.key()))
              .map(pair -> AccountState.decodeValue(pair.value()))
              .toList();
      assertThat(accounts).doesNotHaveDuplicates();
      assertThat(accounts.stream().mapToLong(AccountState::balance).sum()).isZero();
      assertThat(accounts.stream().mapToLong(AccountState::sequence).sum())
          .isEqualTo(writeCount / 2);
    }
  }

  @Test
  void refusesRangeWithoutAccounts() {
    fixture
        .getCli()
        .run("workload", "bulk", "--writes=1", "--prefix=b/")
        .assertFailure(ExitCode.FAILURE, "contain no account");
  }
}
