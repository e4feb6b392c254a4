package io.tidemark.runtime.rpc;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Adds a role check to the chain and host name checks of a trust manager. A server must have the
 * role {@link Role#NODE}, so that an application on a cluster's host cannot pose as a server.
 */
final class PeerTrustManager extends X509ExtendedTrustManager {
  private final X509ExtendedTrustManager delegate;
  private final Role requiredClientRole;

  PeerTrustManager(X509ExtendedTrustManager delegate, Role requiredClientRole) {
    this.delegate = delegate;
    this.requiredClientRole = requiredClientRole;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.checkClientTrusted(chain, authType);
    checkRole(chain, requiredClientRole);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    delegate.checkClientTrusted(chain, authType, socket);
    checkRole(chain, requiredClientRole);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    delegate.checkClientTrusted(chain, authType, engine);
    checkRole(chain, requiredClientRole);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType);
    checkRole(chain, Role.NODE);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType, socket);
    checkRole(chain, Role.NODE);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType, engine);
    checkRole(chain, Role.NODE);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }

  private static void checkRole(X509Certificate[] chain, Role requiredRole)
      throws CertificateException {
    Caller peer = Caller.fromCertificate(chain[0]);
    if (!peer.role().includes(requiredRole)) {
      throw new CertificateException(peer.describeRefusal("this connection", requiredRole));
    }
  }
}
