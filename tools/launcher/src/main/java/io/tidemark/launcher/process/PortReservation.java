package io.tidemark.launcher.process;

import static io.tidemark.runtime.text.Addresses.LOOPBACK_HOST;

import io.tidemark.api.TidemarkException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * A range of free loopback ports that no other launcher selects until this object is closed, even
 * while nothing listens on them.
 *
 * <p>The lock on each block of ports is a UDP socket bound to the block's first port. It does not
 * conflict with TCP listeners, and the kernel releases it when the launcher exits.
 */
public final class PortReservation implements AutoCloseable {
  private static final int BLOCK_SIZE = 100;

  /**
   * The blocks end below the ephemeral ports, which start at 16384 on some machines. An outgoing
   * connection could otherwise take the port of a stopped process.
   */
  private static final int FIRST_PORT = 2000;

  private static final int BLOCK_COUNT = 90;

  private final List<DatagramSocket> locks = new ArrayList<>();

  /** Reserves {@code portCount} consecutive ports and returns the first. Call it at most once. */
  public int reservePorts(int portCount) {
    int requiredBlocks = Math.ceilDiv(portCount, BLOCK_SIZE);
    int candidateCount = BLOCK_COUNT - requiredBlocks + 1;
    // A random start makes it unlikely to select the ports of a cluster that is down.
    int offset = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
    for (int attempt = 0; attempt < candidateCount; attempt++) {
      int basePort = FIRST_PORT + (offset + attempt) % candidateCount * BLOCK_SIZE;
      if (IntStream.range(0, requiredBlocks)
          .allMatch(index -> tryLockBlock(basePort + index * BLOCK_SIZE))) {
        return basePort;
      }
      close();
    }
    throw new TidemarkException(
        "found no %d consecutive free ports from port %d; pass --base-port"
            .formatted(portCount, FIRST_PORT));
  }

  @Override
  public void close() {
    locks.forEach(DatagramSocket::close);
    locks.clear();
  }

  private boolean tryLockBlock(int firstPort) {
    try {
      locks.add(new DatagramSocket(new InetSocketAddress(LOOPBACK_HOST, firstPort)));
    } catch (SocketException _) {
      return false;
    }
    return IntStream.range(firstPort, firstPort + BLOCK_SIZE)
        .allMatch(port -> Ports.isFree(LOOPBACK_HOST, port));
  }
}
