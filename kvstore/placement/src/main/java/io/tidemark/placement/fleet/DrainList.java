package io.tidemark.placement.fleet;

import com.google.common.collect.Sets;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import java.util.Set;

/** The nodes that an operator is draining, stored in ZooKeeper. Thread-safe. */
final class DrainList {
  record Contents(Set<String> nodes) {
    Contents {
      nodes = Set.copyOf(nodes);
    }
  }

  private final Document<Contents> document;

  DrainList(MetadataClient metadata) {
    document = metadata.openDocument("draining-nodes", Contents.class, new Contents(Set.of()));
  }

  Set<String> readNodes() {
    return document.readValue().nodes();
  }

  void addNode(String node) {
    document.updateValue(contents -> new Contents(Sets.union(contents.nodes(), Set.of(node))));
  }

  void removeNode(String node) {
    document.updateValue(contents -> new Contents(Sets.difference(contents.nodes(), Set.of(node))));
  }
}
