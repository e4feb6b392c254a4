import io.tidemark.cli.Main;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Runs independent {@code workload ledger} clients in one JVM, on the class path of any release.
 *
 * <p>The argument is the client count. Each input line is one run: the prefix of its output files,
 * the first seed, and further options of that command, separated by tabs. After a run, the highest
 * exit status is printed.
 */
public final class ManyClients {
  public static void main(String[] arguments) throws Exception {
    int clientCount = Integer.parseInt(arguments[0]);
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      IO.println("exit_status=" + runClients(clientCount, List.of(line.split("\t"))));
    }
    System.exit(0);
  }

  private static int runClients(int clientCount, List<String> fields) throws Exception {
    List<Callable<Integer>> clients = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      String filePrefix = fields.get(0) + "-" + index;
      List<String> command = new ArrayList<>(List.of("workload", "ledger", "--json"));
      command.add("--processes=" + clientCount);
      command.add("--seed=" + (Integer.parseInt(fields.get(1)) + index));
      command.add("--history=" + filePrefix + ".history");
      command.addAll(fields.subList(2, fields.size()));
      clients.add(() -> runClient(filePrefix, command));
    }
    int exitStatus = 0;
    try (var executor = Executors.newCachedThreadPool()) {
      for (Future<Integer> result : executor.invokeAll(clients)) {
        exitStatus = Math.max(exitStatus, result.get());
      }
    }
    return exitStatus;
  }

  private static int runClient(String filePrefix, List<String> command) throws Exception {
    try (var output = new PrintWriter(filePrefix + ".json");
        var progress = new PrintWriter(filePrefix + ".log")) {
      return Main.runCommand(output, progress, command.toArray(String[]::new));
    }
  }
}
