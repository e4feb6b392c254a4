package io.tidemark.runtime.rpc;

import com.google.common.annotations.VisibleForTesting;
import io.grpc.ChannelCredentials;
import io.grpc.ServerCredentials;
import io.grpc.TlsChannelCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.netty.handler.ssl.OpenSsl;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.AdvancedTlsX509TrustManager;
import io.prometheus.metrics.core.metrics.Gauge;
import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.TlsConfig;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The certificate and the trusted authorities that all ports and connections of a process share.
 * Thread-safe.
 *
 * <p>The files are read again every few seconds. A valid change applies to later handshakes, and
 * leaves established connections open. A change that is invalid, or that peers would refuse, is
 * logged and ignored.
 */
public final class TlsCredentials {
  private static final Logger logger = LoggerFactory.getLogger(TlsCredentials.class);
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(5);
  private static final Map<TlsConfig, TlsCredentials> INSTANCES = new ConcurrentHashMap<>();
  private static final Gauge EXPIRY_TIME =
      Gauge.builder()
          .name("tidemark_tls_certificate_expiry_timestamp_seconds")
          .help(
              "The Unix time at which this process's certificate, or one of its issuers, expires.")
          .register();

  private final TlsConfig config;
  private final AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
  private final AdvancedTlsX509TrustManager trustManager;
  private final Set<String> advertisedHosts = ConcurrentHashMap.newKeySet();
  private volatile TlsMaterial material;

  private TlsCredentials(TlsConfig config) {
    this.config = config;
    try {
      trustManager = AdvancedTlsX509TrustManager.newBuilder().build();
      material = TlsMaterial.readFiles(config);
      installMaterial(material);
    } catch (GeneralSecurityException | IOException e) {
      throw new TidemarkException("cannot initialize TLS: " + e.getMessage(), e);
    }
  }

  /** Loads the native TLS library, which the first connection would otherwise do. */
  public static void loadLibraries() {
    var _ = OpenSsl.isAvailable();
  }

  /** Returns the one instance for {@code config}, which lasts until the process exits. */
  public static TlsCredentials forConfig(TlsConfig config) {
    return INSTANCES.computeIfAbsent(
        config,
        _ -> {
          var credentials = new TlsCredentials(config);
          PeriodicTask.start("tls-reload", RELOAD_INTERVAL, credentials::reloadFiles);
          return credentials;
        });
  }

  /** Returns the identity that this process presents. */
  public Caller getIdentity() {
    return material.identity();
  }

  /** Makes reloads refuse a certificate that no longer lists {@code host}. */
  public void addAdvertisedHost(String host) {
    advertisedHosts.add(host);
  }

  /** Returns a context that, as a server, accepts only clients that have the given role. */
  public SSLContext createSslContext(Role requiredClientRole) {
    try {
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(
          new KeyManager[] {keyManager},
          new TrustManager[] {new PeerTrustManager(trustManager, requiredClientRole)},
          null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK does not support TLS 1.3", e);
    }
  }

  ServerCredentials createServerCredentials() {
    return TlsServerCredentials.newBuilder()
        .keyManager(keyManager)
        .trustManager(new PeerTrustManager(trustManager, Role.READER))
        .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
        .build();
  }

  ChannelCredentials createChannelCredentials() {
    return TlsChannelCredentials.newBuilder()
        .keyManager(keyManager)
        .trustManager(new PeerTrustManager(trustManager, Role.NODE))
        .build();
  }

  /** Applies a change of the files now, or throws the reason to keep the previous ones. */
  @VisibleForTesting
  public synchronized void reloadFiles() throws GeneralSecurityException, IOException {
    TlsMaterial newMaterial = TlsMaterial.readFiles(config);
    if (!newMaterial.equals(material)) {
      PeerChecks.checkReplacement(material, newMaterial, advertisedHosts);
      installMaterial(newMaterial);
      material = newMaterial;
      logger.info("Reloaded the TLS files: {}", newMaterial);
    }
  }

  private void installMaterial(TlsMaterial newMaterial)
      throws GeneralSecurityException, IOException {
    trustManager.updateTrustCredentials(newMaterial.authorities().toArray(X509Certificate[]::new));
    keyManager.updateIdentityCredentials(
        newMaterial.chain().toArray(X509Certificate[]::new), newMaterial.privateKey());
    EXPIRY_TIME.set((double) newMaterial.computeExpiryTime().getEpochSecond());
  }
}
