package io.tidemark.runtime.rpc;

import io.tidemark.api.InvalidInputException;
import io.tidemark.runtime.config.TlsConfig;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;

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

  /** Omits the private key. */
  @Override
  public String toString() {
    return "%s, expiring %s".formatted(identity, chain.getFirst().getNotAfter().toInstant());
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
