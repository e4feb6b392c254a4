package io.tidemark.metadata.zookeeper;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.rpc.Caller;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.TlsCredentials;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Properties;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;

/**
 * Makes ZooKeeper use the {@link TlsCredentials} of the process. Roles are enforced in the
 * handshake, so znodes need no access control lists: the client port requires {@link Role#ADMIN},
 * and the quorum and election ports require {@link Role#NODE}.
 */
public final class ZooKeeperTls {
  private static final Role CLIENT_PORT_ROLE = Role.ADMIN;

  /**
   * ZooKeeper instantiates the suppliers by class name, without arguments, on its own threads.
   * Those threads inherit this value, so clients of different clusters can share a JVM.
   */
  private static final ThreadLocal<TlsCredentials> CREDENTIALS = new InheritableThreadLocal<>();

  private ZooKeeperTls() {}

  /** Adds the TLS settings of a server, which the calling thread must then start. */
  public static void configureServer(TlsConfig config, Properties properties) {
    selectCredentials(config);
    properties.setProperty("serverCnxnFactory", NettyServerCnxnFactory.class.getName());
    properties.setProperty("authProvider.x509", HandshakeAuthentication.class.getName());
    properties.setProperty("ssl.context.supplier.class", ClientPortContext.class.getName());
    properties.setProperty("sslQuorum", "true");
    properties.setProperty("ssl.quorum.context.supplier.class", QuorumContext.class.getName());
    // A client is identified by its certificate, not by the address that it connects from.
    properties.setProperty("ssl.clientHostnameVerification", "false");
    properties.setProperty("ssl.quorum.clientHostnameVerification", "false");
  }

  static void configureClient(TlsConfig config, ZKClientConfig clientConfig) {
    Caller identity = TlsCredentials.forConfig(config).getIdentity();
    // The server's refusal would reach the caller only as a connection timeout.
    if (!identity.role().includes(CLIENT_PORT_ROLE)) {
      throw new TidemarkException(
          identity.describeRefusal("direct access to the metadata servers", CLIENT_PORT_ROLE));
    }
    clientConfig.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
    clientConfig.setProperty(
        ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
    clientConfig.setProperty(
        "zookeeper.ssl.context.supplier.class", ClientPortContext.class.getName());
  }

  /**
   * Sets the credentials of the clients and servers that the calling thread and its descendants
   * create.
   */
  static void selectCredentials(TlsConfig config) {
    CREDENTIALS.set(TlsCredentials.forConfig(config));
  }

  /**
   * Resolves {@code host} to addresses that carry it as their name. For an IP address, ZooKeeper
   * would otherwise verify the server's certificate against the result of a reverse DNS lookup.
   */
  static InetAddress[] resolveKeepingName(String host) throws UnknownHostException {
    InetAddress[] addresses = InetAddress.getAllByName(host);
    for (int index = 0; index < addresses.length; index++) {
      addresses[index] = InetAddress.getByAddress(host, addresses[index].getAddress());
    }
    return addresses;
  }

  /** Supplies the context of both ends of a client connection. */
  public static final class ClientPortContext implements Supplier<SSLContext> {
    @Override
    public SSLContext get() {
      return requireNonNull(CREDENTIALS.get()).createSslContext(CLIENT_PORT_ROLE);
    }
  }

  /** Supplies the context of connections between servers. */
  public static final class QuorumContext implements Supplier<SSLContext> {
    @Override
    public SSLContext get() {
      return requireNonNull(CREDENTIALS.get()).createSslContext(Role.NODE);
    }
  }

  /**
   * Accepts a connection whose handshake has verified the client. The default provider would verify
   * the certificate again, against a trust store that it never reloads.
   */
  public static final class HandshakeAuthentication extends X509AuthenticationProvider {
    public HandshakeAuthentication() {
      super(/* trustManager= */ null, /* keyManager= */ null);
    }

    @Override
    public KeeperException.Code handleAuthentication(ServerCnxn connection, byte[] authData) {
      return connection.getClientCertificateChain() == null
          ? KeeperException.Code.AUTHFAILED
          : KeeperException.Code.OK;
    }
  }
}
