package io.tidemark.replication;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import java.util.Collection;
import java.util.List;

/**
 * Converts between node names and SOFAJRaft's peer IDs. The name takes the role of the host, so
 * that no address is stored in a log or snapshot.
 */
final class PeerIds {
  /** Required by the syntax of a peer ID, and never connected to. */
  private static final int NOMINAL_PORT = 1;

  private PeerIds() {}

  static PeerId toPeerId(String node) {
    return new PeerId(node, NOMINAL_PORT);
  }

  static String toNode(PeerId peer) {
    return peer.getIp();
  }

  static List<String> toNodes(Collection<PeerId> peers) {
    return peers.stream().map(PeerIds::toNode).toList();
  }

  static Configuration toConfiguration(List<String> nodes) {
    return new Configuration(nodes.stream().map(PeerIds::toPeerId).toList());
  }
}
