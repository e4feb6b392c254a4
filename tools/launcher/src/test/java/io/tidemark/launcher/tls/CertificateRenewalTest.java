package io.tidemark.launcher.tls;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.tidemark.api.InvalidInputException;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.file.TextFiles;
import io.tidemark.runtime.rpc.TlsCredentials;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateRenewalTest {
  private static final String HOST = "node-1.payments.invalid";

  private record Certificate(X500Principal subject, KeyPair keys, byte[] encoded) {}

  private final Instant now = Instant.now().truncatedTo(SECONDS);
  private TlsConfig files;
  private Certificate root;
  private Certificate intermediate;
  private TlsCredentials credentials;

  @BeforeEach
  void loadValidFiles(@TempDir Path directory) throws Exception {
    files = new CertificateAuthority(directory).getFiles("holder");
    root = createAuthority("root", null, 300);
    intermediate = createAuthority("intermediate", root, 200);
    writeFiles(List.of(root), createLeaf("node", intermediate, HOST), intermediate);
    credentials = TlsCredentials.forConfig(files);
    credentials.addAdvertisedHost(HOST);
  }

  @Test
  void reportsEarliestExpiryOnThePathToTheAuthority() throws Exception {
    assertExpiresInDays(100);

    Certificate shortLived = createAuthority("short-lived", root, 7);
    writeFiles(List.of(root), createLeaf("node", shortLived, HOST), shortLived);
    credentials.reloadFiles();
    assertExpiresInDays(7);

    Certificate newRoot = createAuthority("new root", null, 50);
    Certificate unrelatedRoot = createAuthority("unrelated root", null, 1);
    writeFiles(List.of(unrelatedRoot, newRoot), createLeaf("node", newRoot, "*.payments.invalid"));
    credentials.reloadFiles();
    assertExpiresInDays(50);
  }

  @Test
  void ignoresAnAuthorityWithTheSameSubjectAndAnotherKey() throws Exception {
    Certificate oldRoot = createAuthority("root", null, 5);
    writeFiles(List.of(oldRoot, root), createLeaf("node", oldRoot, HOST));
    credentials.reloadFiles();

    assertExpiresInDays(5);
  }

  @Test
  void keepsPreviousFilesIfChainIsNotTrusted() throws Exception {
    writeFiles(List.of(root), createLeaf("node", intermediate, HOST));
    assertReloadRefused("unable to find valid certification path");

    Certificate expired = createAuthority("expired", root, -1);
    writeFiles(List.of(root), createLeaf("node", expired, HOST), expired);
    assertReloadRefused("validity check failed");

    Certificate otherRoot = createAuthority("other root", null, 300);
    writeFiles(List.of(otherRoot), createLeaf("node", intermediate, HOST), intermediate);
    assertReloadRefused("unable to find valid certification path");
  }

  @Test
  void keepsPreviousFilesIfCertificateCannotServe() throws Exception {
    writeFiles(List.of(root), createLeaf("admin", root, HOST));
    assertReloadRefused("requires the role node");

    writeFiles(List.of(root), createLeaf("node", root, "node-2.payments.invalid"));
    assertReloadRefused("matches the host " + HOST);

    for (KeyPurposeId purpose :
        List.of(KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth)) {
      var usage =
          Extension.create(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purpose));
      writeFiles(
          List.of(root), createCertificate("CN=a,OU=node", root, 10, createHostName(HOST), usage));
      assertReloadRefused("Extended key usage");
    }
  }

  private void assertReloadRefused(String expectedReason) {
    assertThatThrownBy(credentials::reloadFiles)
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("peers would refuse", expectedReason);
    assertExpiresInDays(100);
  }

  private void assertExpiresInDays(int dayCount) {
    var gauge =
        (GaugeSnapshot)
            PrometheusRegistry.defaultRegistry
                .scrape("tidemark_tls_certificate_expiry_timestamp_seconds"::equals)
                .get(0);
    assertThat(Instant.ofEpochSecond((long) gauge.getDataPoints().getFirst().getValue()))
        .isEqualTo(now.plus(dayCount, DAYS));
  }

  /** Holds the monitor of the credentials, so that the periodic reload sees no mix of versions. */
  private void writeFiles(List<Certificate> authorities, Certificate... chain) throws IOException {
    synchronized (credentials == null ? this : credentials) {
      writeCertificates(files.caFile(), authorities);
      writeCertificates(files.certificateFile(), List.of(chain));
      writePem(files.keyFile(), "PRIVATE KEY", List.of(chain[0].keys().getPrivate().getEncoded()));
    }
  }

  private static void writeCertificates(Path file, List<Certificate> certificates)
      throws IOException {
    writePem(file, "CERTIFICATE", certificates.stream().map(Certificate::encoded).toList());
  }

  private static void writePem(Path file, String type, List<byte[]> contents) throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      for (byte[] content : contents) {
        writer.writeObject(new PemObject(type, content));
      }
    }
    TextFiles.writeText(file, text.toString());
  }

  private Certificate createAuthority(String name, @Nullable Certificate issuer, int validityDays)
      throws Exception {
    var constraints =
        Extension.create(Extension.basicConstraints, true, new BasicConstraints(true));
    return createCertificate("CN=" + name, issuer, validityDays, constraints);
  }

  private Certificate createLeaf(String role, Certificate issuer, String host) throws Exception {
    return createCertificate("CN=holder,OU=" + role, issuer, 100, createHostName(host));
  }

  private static Extension createHostName(String host) throws IOException {
    var names = new GeneralNames(new GeneralName(GeneralName.dNSName, host));
    return Extension.create(Extension.subjectAlternativeName, false, names);
  }

  private Certificate createCertificate(
      String name, @Nullable Certificate issuer, int validityDays, Extension... extensions)
      throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    var subject = new X500Principal(name);
    var builder =
        new JcaX509v3CertificateBuilder(
            issuer == null ? subject : issuer.subject(),
            BigInteger.ONE,
            Date.from(now.minus(30, DAYS)),
            Date.from(now.plus(validityDays, DAYS)),
            subject,
            keys.getPublic());
    for (Extension extension : extensions) {
      builder.addExtension(extension);
    }
    KeyPair issuerKeys = issuer == null ? keys : issuer.keys();
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKeys.getPrivate());
    return new Certificate(subject, keys, builder.build(signer).getEncoded());
  }
}
