package io.tidemark.launcher;

import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ClusterPlan;
import io.tidemark.launcher.plan.ClusterPlanner;
import io.tidemark.launcher.plan.Machine;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.launcher.process.ClusterDirectory;
import io.tidemark.launcher.process.Minio;
import io.tidemark.launcher.process.PortReservation;
import io.tidemark.launcher.process.Ports;
import io.tidemark.launcher.tls.CertificateAuthority;
import io.tidemark.runtime.rpc.TlsCredentials;
import io.tidemark.runtime.text.Addresses;
import java.util.List;
import java.util.Optional;

/**
 * Plans a new cluster, checks that this machine can start it, and only then writes its directory.
 */
final class ClusterCreator {
  /** Reserved beyond the plan for {@link LocalCluster#changePort}. */
  private static final int SPARE_PORT_COUNT = 30;

  private ClusterCreator() {}

  static void writeCluster(
      ClusterDirectory directory, ClusterOptions options, PortReservation portReservation) {
    if (options.generatesAuthority()) {
      options.setAuthority(new CertificateAuthority(directory.getTlsDirectory()));
    }
    int portCount = ClusterPlanner.countPorts(options) + SPARE_PORT_COUNT;
    int basePort = options.getBasePort().orElseGet(() -> portReservation.reservePorts(portCount));
    var planner = new ClusterPlanner(options, basePort, Machine.detectLocalMachine());
    ClusterPlan plan = planner.createPlan(System.getenv());
    plan.processes().forEach(ClusterCreator::checkStartable);
    if (options.generatesAuthority()) {
      CertificateAuthority.create(directory.getTlsDirectory(), List.of(Addresses.LOOPBACK_HOST));
    }
    Optional.ofNullable(planner.getConfig().tls()).ifPresent(TlsCredentials::forConfig);
    directory.writeCluster(planner.getConfig(), plan, options.getSplitKeys());
  }

  private static void checkStartable(ProcessSpec process) {
    Ports.checkFree(process);
    if (process.role() == ProcessRole.OBJECT_STORE) {
      Minio.checkInstalled();
    }
  }
}
