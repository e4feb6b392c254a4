package io.tidemark.etcd;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Counts the times at which all members may have restarted. A new connection continues the epoch if
 * an earlier one to another member still answers, because a restore stops every member.
 * Thread-safe.
 */
final class ConnectionEpoch {
  private final List<EtcdClient> members;
  private List<Long> knownNumbers = List.of();
  private long epoch;

  ConnectionEpoch(EtcdClient client) {
    members = client.pinEachMember();
  }

  /** Does I/O only after a response on a new connection. */
  synchronized long getEpoch() {
    List<Long> numbers = members.stream().map(EtcdClient::getConnectionNumber).toList();
    if (!numbers.equals(knownNumbers)) {
      if (IntStream.range(0, knownNumbers.size()).noneMatch(this::isKnownConnectionOpen)) {
        epoch++;
      }
      knownNumbers = numbers;
    }
    return epoch;
  }

  private boolean isKnownConnectionOpen(int index) {
    EtcdClient member = members.get(index);
    long number = knownNumbers.get(index);
    return number != 0
        && member.getConnectionNumber() == number
        && member.isAnswering()
        && member.getConnectionNumber() == number;
  }
}
