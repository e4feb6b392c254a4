package io.tidemark.metadata.server;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.InvalidInputException;
import io.tidemark.runtime.text.Addresses;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The members of a ZooKeeper ensemble.
 *
 * @param localId the ID of this server
 * @param peersById the {@code HOST:QUORUM_PORT:ELECTION_PORT} of every server, including this one
 */
public record Ensemble(int localId, Map<Integer, String> peersById) {
  private static final Pattern PEER = Pattern.compile("((.+):[0-9]+):([0-9]+)");

  /** ZooKeeper puts the server ID in the high byte of session IDs. */
  private static final int MAX_ID = 254;

  public Ensemble {
    peersById = Map.copyOf(peersById);
    peersById.forEach(Ensemble::matchPeer);
    if (!peersById.containsKey(localId)) {
      throw new InvalidInputException("--id %d has no --peer option".formatted(localId));
    }
  }

  /** Lists the IDs of the other servers in ascending order. */
  List<Integer> listPeerIds() {
    return peersById.keySet().stream().filter(id -> id != localId).sorted().toList();
  }

  String getLocalQuorumAddress() {
    return matchPeer(localId, peersById.getOrDefault(localId, "")).group(1);
  }

  String getElectionAddress(int id) {
    Matcher matcher = matchPeer(id, peersById.getOrDefault(id, ""));
    return matcher.group(2) + ":" + matcher.group(3);
  }

  @CanIgnoreReturnValue
  private static Matcher matchPeer(int id, String peer) {
    Matcher matcher = PEER.matcher(peer);
    if (id < 1 || id > MAX_ID || !matcher.matches()) {
      throw new InvalidInputException(
          "--peer must be ID=HOST:QUORUM_PORT:ELECTION_PORT with an ID from 1 to %d: '%d=%s'"
              .formatted(MAX_ID, id, peer));
    }
    Addresses.parseAddress(matcher.group(1));
    return matcher;
  }
}
