package io.tidemark.runtime.rpc;

import com.google.common.base.Ascii;
import com.google.common.net.InetAddresses;
import io.tidemark.api.InvalidInputException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** The checks that a peer with the same {@code ca_file} applies to a certificate in a handshake. */
final class PeerChecks {
  /** The authentication type that the JDK passes to trust managers in TLS 1.3. */
  private static final String AUTHENTICATION_TYPE = "UNKNOWN";

  private static final int DNS_NAME_TYPE = 2;
  private static final int IP_ADDRESS_TYPE = 7;

  @FunctionalInterface
  private interface Check {
    void apply(TlsMaterial material) throws GeneralSecurityException, IOException;
  }

  private PeerChecks() {}

  /**
   * Throws {@link InvalidInputException} if {@code replacement} fails a check that {@code current}
   * passes. A client's certificate fails the checks for a server, and need not pass them.
   *
   * @param hosts the names and addresses under which peers connect to this process
   */
  static void checkReplacement(
      TlsMaterial current, TlsMaterial replacement, Collection<String> hosts) {
    List<Check> checks = new ArrayList<>();
    checks.add(
        material ->
            createTrustManager(material)
                .checkClientTrusted(toChain(material), AUTHENTICATION_TYPE));
    checks.add(
        material ->
            createTrustManager(material)
                .checkServerTrusted(toChain(material), AUTHENTICATION_TYPE));
    hosts.forEach(host -> checks.add(material -> checkHost(material.chain().getFirst(), host)));
    for (Check check : checks) {
      Optional<String> failure = findFailure(check, replacement);
      if (failure.isPresent() && findFailure(check, current).isEmpty()) {
        throw new InvalidInputException(
            "keeping the previous TLS files, because peers would refuse the new ones: "
                + failure.get());
      }
    }
  }

  private static Optional<String> findFailure(Check check, TlsMaterial material) {
    try {
      check.apply(material);
      return Optional.empty();
    } catch (GeneralSecurityException | IOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private static X509Certificate[] toChain(TlsMaterial material) {
    return material.chain().toArray(X509Certificate[]::new);
  }

  private static PeerTrustManager createTrustManager(TlsMaterial material)
      throws GeneralSecurityException, IOException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    for (X509Certificate authority : material.authorities()) {
      authorities.setCertificateEntry("authority-" + authorities.size(), authority);
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(authorities);
    return new PeerTrustManager(
        (X509ExtendedTrustManager) factory.getTrustManagers()[0], Role.READER);
  }

  private static void checkHost(X509Certificate certificate, String host)
      throws CertificateException {
    Collection<List<?>> names =
        Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
    if (names.stream().noneMatch(name -> matchesHost((Integer) name.get(0), name.get(1), host))) {
      throw new CertificateException("no subject alternative name matches the host " + host);
    }
  }

  private static boolean matchesHost(int nameType, Object name, String host) {
    if (InetAddresses.isInetAddress(host)) {
      return nameType == IP_ADDRESS_TYPE
          && InetAddresses.forString(name.toString()).equals(InetAddresses.forString(host));
    }
    return nameType == DNS_NAME_TYPE
        && (Ascii.equalsIgnoreCase(name.toString(), host)
            || Ascii.equalsIgnoreCase(name.toString(), host.replaceFirst("^[^.]+", "*")));
  }
}
