package io.tidemark.metadata.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import org.apache.curator.framework.AuthInfo;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.auth.DigestAuthenticationProvider;

/**
 * Makes a znode and its children read-only for the releases before protocol version 3, by an access
 * control list. The credential is no secret: it only states a session's version. Thread-safe.
 */
public final class WriteFence {
  private static final String SCHEME = "digest";
  private static final String CREDENTIAL = "protocol:3";

  private final ZooKeeperSession session;
  private final String path;

  public WriteFence(ZooKeeperSession session, String path) {
    this.session = session;
    this.path = path;
  }

  /** Returns what each session of this release presents. */
  static AuthInfo createAuthInfo() {
    return new AuthInfo(SCHEME, CREDENTIAL.getBytes(UTF_8));
  }

  /** After this call, an earlier release can create no child and change no existing one. */
  public void enableFence() {
    session.runOperation(
        "restrict " + path,
        curator -> {
          curator.checkExists().creatingParentsIfNeeded().forPath(ZKPaths.makePath(path, "child"));
          List<ACL> acl = createFencedAcl();
          writeAcl(path, acl);
          writeChildAcls(acl);
          return true;
        });
  }

  /** Writes nothing unless the fence is enabled. */
  public void disableFence() {
    session.runOperation(
        "permit writes to " + path,
        curator -> {
          if (curator.checkExists().forPath(path) != null
              && !curator.getACL().forPath(path).equals(ZooDefs.Ids.OPEN_ACL_UNSAFE)) {
            // The parent comes last, so that the next call completes an interrupted one.
            writeChildAcls(ZooDefs.Ids.OPEN_ACL_UNSAFE);
            writeAcl(path, ZooDefs.Ids.OPEN_ACL_UNSAFE);
          }
          return true;
        });
  }

  /** ZooKeeper's client calls {@code contains(null)}, which {@code List.of} refuses. */
  private static List<ACL> createFencedAcl() throws NoSuchAlgorithmException {
    var id = new Id(SCHEME, DigestAuthenticationProvider.generateDigest(CREDENTIAL));
    return Arrays.asList(
        new ACL(ZooDefs.Perms.ALL, id), new ACL(ZooDefs.Perms.READ, ZooDefs.Ids.ANYONE_ID_UNSAFE));
  }

  private void writeChildAcls(List<ACL> acl) throws Exception {
    for (String name : session.listChildren(path)) {
      writeAcl(ZKPaths.makePath(path, name), acl);
    }
  }

  private void writeAcl(String znodePath, List<ACL> acl) throws Exception {
    try {
      session.getCurator().setACL().withACL(acl).forPath(znodePath);
    } catch (KeeperException.NoNodeException _) {
      // The record was deleted meanwhile.
    }
  }
}
