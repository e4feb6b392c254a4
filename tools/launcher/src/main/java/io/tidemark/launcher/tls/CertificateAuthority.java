package io.tidemark.launcher.tls;

import com.google.common.net.InetAddresses;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.file.TextFiles;
import io.tidemark.runtime.rpc.PemFiles;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.text.Addresses;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * A certificate authority whose unencrypted key lies in a directory, beside the {@code NAME.pem}
 * and {@code NAME.key} of each certificate that it issued. It never overwrites a file.
 */
public record CertificateAuthority(Path directory) {
  private static final String AUTHORITY_NAME = "ca";
  private static final Duration VALIDITY = Duration.ofDays(365);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
  private static final int SERIAL_NUMBER_BITS = 127;

  /** Creates an authority and one certificate per role, named after the role. */
  public static CertificateAuthority create(Path directory, List<String> serverHosts) {
    var authority = new CertificateAuthority(directory);
    serverHosts.forEach(Addresses::checkHost);
    authority.checkAbsent(AUTHORITY_NAME);
    Stream.of(Role.values()).map(Role::toString).forEach(authority::checkAbsent);
    try {
      authority.writeRootCertificate();
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new TidemarkException("cannot create the certificate authority: " + e, e);
    }
    for (Role role : Role.values()) {
      authority.issueCertificate(
          role.toString(), role, role == Role.NODE ? serverHosts : List.of());
    }
    return authority;
  }

  /**
   * Issues a certificate. A server's {@code hosts} are the names and addresses it is reached at.
   */
  public TlsConfig issueCertificate(String name, Role role, List<String> hosts) {
    Names.checkName("certificate name", name);
    hosts.forEach(Addresses::checkHost);
    checkAbsent(name);
    try {
      writeLeafCertificate(name, role, hosts);
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new TidemarkException("cannot issue certificate '%s': %s".formatted(name, e), e);
    }
    return getFiles(name);
  }

  /** Returns the {@code [tls]} section that presents the certificate {@code name}. */
  public TlsConfig getFiles(String name) {
    Path root = directory.toAbsolutePath().normalize();
    return new TlsConfig(
        root.resolve(AUTHORITY_NAME + ".pem"),
        root.resolve(name + ".pem"),
        root.resolve(name + ".key"));
  }

  private void writeRootCertificate()
      throws GeneralSecurityException, OperatorCreationException, IOException {
    KeyPair keyPair = generateKeyPair();
    var subject = new X500Principal("CN=Tidemark test CA " + UUID.randomUUID());
    X509v3CertificateBuilder builder =
        createBuilder(subject, subject, keyPair)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    signAndWrite(AUTHORITY_NAME, builder, keyPair, keyPair.getPrivate());
  }

  private void writeLeafCertificate(String name, Role role, List<String> hosts)
      throws GeneralSecurityException, OperatorCreationException, IOException {
    TlsConfig authorityFiles = getFiles(AUTHORITY_NAME);
    X500Principal issuer =
        PemFiles.readCertificates(authorityFiles.certificateFile())
            .getFirst()
            .getSubjectX500Principal();
    KeyPair keyPair = generateKeyPair();
    X509v3CertificateBuilder builder =
        createBuilder(issuer, new X500Principal("CN=%s,OU=%s".formatted(name, role)), keyPair)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
    if (!hosts.isEmpty()) {
      GeneralName[] names =
          hosts.stream().map(CertificateAuthority::toGeneralName).toArray(GeneralName[]::new);
      builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    }
    signAndWrite(name, builder, keyPair, PemFiles.readPrivateKey(authorityFiles.keyFile()));
  }

  private void signAndWrite(
      String name, X509v3CertificateBuilder builder, KeyPair subjectKeys, PrivateKey issuerKey)
      throws OperatorCreationException, IOException {
    byte[] certificate =
        builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)).getEncoded();
    writePem(getFiles(name).keyFile(), "PRIVATE KEY", subjectKeys.getPrivate().getEncoded());
    writePem(getFiles(name).certificateFile(), "CERTIFICATE", certificate);
  }

  private void checkAbsent(String name) {
    for (Path file : List.of(getFiles(name).keyFile(), getFiles(name).certificateFile())) {
      if (Files.exists(file)) {
        throw new InvalidInputException(file + " already exists");
      }
    }
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer, X500Principal subject, KeyPair keyPair) {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
        issuer,
        new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom()),
        Date.from(now.minus(MAX_CLOCK_SKEW)),
        Date.from(now.plus(VALIDITY)),
        subject,
        keyPair.getPublic());
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static GeneralName toGeneralName(String host) {
    return new GeneralName(
        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static void writePem(Path file, String type, byte[] content) throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    TextFiles.writeText(file, text.toString());
  }
}
