package io.tidemark.launcher;

import io.tidemark.launcher.plan.ClusterPlan;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.launcher.process.ClusterDirectory;
import io.tidemark.launcher.process.Ports;
import io.tidemark.runtime.text.Addresses;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The plan of a cluster directory. A change is written before it becomes visible. Thread-safe. */
final class StoredPlan {
  private final ClusterDirectory directory;
  private volatile ClusterPlan plan;

  StoredPlan(ClusterDirectory directory) {
    this.directory = directory;
    plan = directory.readPlan();
  }

  ClusterPlan getPlan() {
    return plan;
  }

  synchronized void updateProcess(String name, UnaryOperator<ProcessSpec> update) {
    storePlan(plan.withProcess(update.apply(plan.getProcess(name))));
  }

  synchronized void changePort(String name) {
    int newPort = findUnusedPorts(plan.getProcess(name).getListenHost(), 1)[0];
    String oldAddress = plan.getProcess(name).getAddress();
    updateProcess(name, process -> process.withPort(newPort));
    directory.replaceConfiguredAddress(oldAddress, plan.getProcess(name).getAddress());
  }

  synchronized void addNode(String name, String templateName) {
    ProcessSpec template = plan.getProcess(templateName);
    int[] ports = findUnusedPorts(template.getListenHost(), 2);
    storePlan(
        plan.withNewProcess(
            new ProcessSpec(
                name,
                template.role(),
                template.host(),
                ports[0],
                ports[1],
                template.arguments(),
                template.jvmOptions(),
                template.environment())));
  }

  private void storePlan(ClusterPlan updated) {
    directory.writePlan(updated);
    plan = updated;
  }

  private int[] findUnusedPorts(String host, int count) {
    int highestPort =
        plan.processes().stream()
            .mapToInt(process -> Math.max(process.port(), process.httpPort()))
            .max()
            .orElseThrow();
    return IntStream.rangeClosed(highestPort + 1, Addresses.MAX_PORT)
        .filter(port -> Ports.isFree(host, port))
        .limit(count)
        .toArray();
  }
}
