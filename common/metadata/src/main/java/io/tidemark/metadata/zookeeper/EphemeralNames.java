package io.tidemark.metadata.zookeeper;

import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.curator.framework.recipes.nodes.PersistentNode;
import org.apache.zookeeper.CreateMode;

/** A set of names, each of which is present while a process with a session holds it. */
public record EphemeralNames(ZooKeeperSession session, String path) {
  /** Separates a name from its holder's ID in a znode. No name contains it. */
  private static final String HOLDER_SEPARATOR = "@";

  /** Keeps a name in the set until it is closed. */
  public interface Holder extends AutoCloseable {
    @Override
    void close();
  }

  /** Adds {@code name} in the background, and again after each expiry of the session. */
  public Holder addName(String name) {
    // A znode for each holder, so that the expiry of another one's session does not affect it.
    var znode =
        new PersistentNode(
            session.getCurator(),
            CreateMode.EPHEMERAL,
            /* useProtection= */ false,
            path + "/" + name + HOLDER_SEPARATOR + UUID.randomUUID(),
            new byte[0]);
    znode.start();
    return () -> ZooKeeperSession.closeRecipe(znode);
  }

  /** Reads the names in one request. */
  public Set<String> readNames() {
    return session.listChildren(path).stream()
        .map(child -> child.substring(0, child.indexOf(HOLDER_SEPARATOR)))
        .collect(Collectors.toUnmodifiableSet());
  }
}
