package io.tidemark.simulation.cluster;

import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.ForgetTransactionRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.IncomingMove;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.simulation.environment.Environment;

/** The jobs that remove the commit records of dead clients and the rows of aborted moves. */
record CleanupJobs(Environment environment, Cluster cluster) {
  void scheduleWork() {
    startLockScan();
    environment.scheduleRepeatedly(2000, () -> cluster.listGroups().forEach(this::collectImports));
  }

  private void startLockScan() {
    scanLocks(environment.issueTimestamp(), KeyRanges.ALL);
  }

  /**
   * Asks one group at a time, so that regions move during the scan. Each read has a fresh
   * timestamp, because the simulated history is shorter than a scan.
   */
  private void scanLocks(long startTs, KeyRanges remainingRanges) {
    if (remainingRanges.isEmpty()) {
      cluster.listGroups().forEach(group -> forgetTransactions(group, startTs));
      startLockScan();
      return;
    }
    var request =
        ScanRequest.newBuilder()
            .addAllRanges(remainingRanges.toMessages())
            .setReadTs(environment.issueTimestamp())
            .setMaxBytes(1)
            .setLocksOnly(true);
    KvResult result =
        environment
            .drawElement(cluster.listGroups())
            .getLeaderMachine()
            .executeRead(KvOperation.newBuilder().setChecksum(request).build());
    KeyRanges coveredRanges = KeyRanges.fromMessages(result.getScan().getCoveredRangesList());
    environment.scheduleWithin(
        1000, () -> scanLocks(startTs, remainingRanges.subtract(coveredRanges)));
  }

  private void forgetTransactions(Group group, long resolvedTs) {
    for (ForgetTransactionRequest request :
        group.getLeaderMachine().listStoredPins(resolvedTs, Integer.MAX_VALUE)) {
      environment.incrementCounter("collected commit records");
      cluster.sendCommand(
          group,
          Command.newBuilder().setKv(KvOperation.newBuilder().setForgetTransaction(request)));
    }
  }

  private void collectImports(Group target) {
    for (IncomingMove move : target.getLeaderMachine().listIncompleteImports()) {
      Group source = cluster.listGroups().get(move.getSourceGroup());
      var page =
          MovePage.newBuilder()
              .setSourceGroup(move.getSourceGroup())
              .setFirstActiveSequence(source.getLeaderMachine().getFirstActiveMoveSequence());
      cluster.sendCommand(target, Command.newBuilder().setImportMovePage(page));
    }
  }
}
