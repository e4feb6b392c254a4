package io.tidemark.metadata.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.ProtocolVersion;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import org.apache.curator.framework.AuthInfo;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.auth.DigestAuthenticationProvider;

/**
 * Makes a znode and its children read-only for the releases before a protocol version, by an access
 * control list. The credentials are no secret: they only state a session's versions. Thread-safe.
 */
public final class WriteFence {
  private static final String SCHEME = "digest";

  private final ZooKeeperSession session;
  private final String path;

  public WriteFence(ZooKeeperSession session, String path) {
    this.session = session;
    this.path = path;
  }

  /** Returns what each session presents. A stored list may name any version since 3. */
  static List<AuthInfo> createAuthInfos() {
    return EnumSet.range(ProtocolVersion.V3, ProtocolVersion.LATEST).stream()
        .map(version -> new AuthInfo(SCHEME, createCredential(version).getBytes(UTF_8)))
        .toList();
  }

  /** After this call, a release before {@code version} can create no child and change none. */
  public void enableFence(ProtocolVersion version) {
    session.runOperation(
        "restrict " + path,
        curator -> {
          curator.checkExists().creatingParentsIfNeeded().forPath(ZKPaths.makePath(path, "child"));
          List<ACL> acl = createFencedAcl(version);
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
  private static List<ACL> createFencedAcl(ProtocolVersion version)
      throws NoSuchAlgorithmException {
    var id = new Id(SCHEME, DigestAuthenticationProvider.generateDigest(createCredential(version)));
    return Arrays.asList(
        new ACL(ZooDefs.Perms.ALL, id), new ACL(ZooDefs.Perms.READ, ZooDefs.Ids.ANYONE_ID_UNSAFE));
  }

  private static String createCredential(ProtocolVersion version) {
    return "protocol:" + version.getNumber();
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
