import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Runs independent {@code kv apply} commands in one JVM, for zone_load.py. The arguments are their
 * number and then the command. Each input line is a client's index, a space and a transaction. At
 * the end of the input, the lines that no client has read are dropped.
 */
public final class ManyApplyClients {
  private static final byte[] END_OF_INPUT = {};

  /** The lines of the command that runs on this thread. */
  private static final ThreadLocal<BlockingQueue<byte[]>> currentInput = new ThreadLocal<>();

  /** Each line must fit into the buffer of one read. */
  private static final class ThreadInputStream extends InputStream {
    @Override
    public int read() {
      throw new UnsupportedOperationException("kv apply reads whole buffers");
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      try {
        byte[] line = currentInput.get().take();
        if (line == END_OF_INPUT) {
          currentInput.get().add(line);
          return -1;
        }
        System.arraycopy(line, 0, buffer, offset, line.length);
        return line.length;
      } catch (InterruptedException e) {
        throw new IOException(e);
      }
    }
  }

  /** Prints only whole lines, so that the output of the commands does not mix. */
  private static final class LineWriter extends StringWriter {
    @Override
    public void flush() {
      synchronized (getBuffer()) {
        int length = getBuffer().lastIndexOf("\n") + 1;
        System.out.print(getBuffer().substring(0, length));
        getBuffer().delete(0, length);
      }
    }
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    System.setIn(new ThreadInputStream());
    String[] command = Arrays.copyOfRange(arguments, 1, arguments.length);
    List<BlockingQueue<byte[]>> queues = new ArrayList<>();
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < Integer.parseInt(arguments[0]); index++) {
      var queue = new LinkedBlockingQueue<byte[]>();
      queues.add(queue);
      threads.add(Thread.ofPlatform().start(() -> runClient(queue, command)));
    }
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      String[] parts = line.split(" ", 2);
      queues
          .get(Integer.parseInt(parts[0]))
          .add((parts[1] + "\n").getBytes(StandardCharsets.UTF_8));
    }
    for (BlockingQueue<byte[]> queue : queues) {
      queue.clear();
      queue.add(END_OF_INPUT);
    }
    for (Thread thread : threads) {
      thread.join();
    }
    System.exit(0);
  }

  private static void runClient(BlockingQueue<byte[]> queue, String[] command) {
    currentInput.set(queue);
    io.tidemark.cli.Main.runCommand(
        new PrintWriter(new LineWriter()), new PrintWriter(System.err, true), command);
  }
}
