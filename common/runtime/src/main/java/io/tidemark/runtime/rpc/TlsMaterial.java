package io.tidemark.runtime.rpc;

import com.google.common.collect.Lists;
import io.tidemark.api.InvalidInputException;
import io.tidemark.runtime.config.TlsConfig;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** One consistent version of the files of a {@link TlsConfig}. */
record TlsMaterial(
    Caller identity,
    List<X509Certificate> chain,
    PrivateKey privateKey,
    List<X509Certificate> authorities) {

  /** Reads and validates the files, which an operator may be in the middle of replacing. */
  static TlsMaterial readFiles(TlsConfig config) {
    List<X509Certificate> chain = PemFiles.readCertificates(config.certificateFile());
    PrivateKey privateKey = PemFiles.readPrivateKey(config.keyFile());
    X509Certificate certificate = chain.getFirst();
    if (!isKeyPair(certificate, privateKey)) {
      throw new InvalidInputException(
          "%s is not the private key of %s".formatted(config.keyFile(), config.certificateFile()));
    }
    try {
      certificate.checkValidity();
      return new TlsMaterial(
          Caller.fromCertificate(certificate),
          chain,
          privateKey,
          PemFiles.readCertificates(config.caFile()));
    } catch (CertificateException e) {
      throw new InvalidInputException(
          "%s is not valid: %s".formatted(config.certificateFile(), e.getMessage()), e);
    }
  }

  /**
   * Returns the earliest expiry among the presented certificates and the authorities above them.
   */
  Instant computeExpiryTime() {
    List<X509Certificate> path = new ArrayList<>(chain);
    for (Optional<X509Certificate> issuer = findIssuer(path.getLast());
        issuer.isPresent() && !path.contains(issuer.get());
        issuer = findIssuer(path.getLast())) {
      path.add(issuer.get());
    }
    return Collections.min(Lists.transform(path, member -> member.getNotAfter().toInstant()));
  }

  /** Omits the private key. */
  @Override
  public String toString() {
    return "%s, expiring %s".formatted(identity, computeExpiryTime());
  }

  /** Prefers the renewal of an authority to its previous certificate. */
  private Optional<X509Certificate> findIssuer(X509Certificate certificate) {
    return authorities.stream()
        .filter(
            authority ->
                authority.getSubjectX500Principal().equals(certificate.getIssuerX500Principal()))
        .filter(authority -> isSignedBy(certificate, authority))
        .max(Comparator.comparing(X509Certificate::getNotAfter));
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private static boolean isKeyPair(X509Certificate certificate, PrivateKey privateKey) {
    try {
      Signature signature =
          Signature.getInstance(
              privateKey.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
      signature.initSign(privateKey);
      byte[] signatureBytes = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      return signature.verify(signatureBytes);
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
