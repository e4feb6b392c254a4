package io.tidemark.etcd;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Creates the TLS files of etcd and its clients. */
final class Certificates {
  private static final String STORE_PASSWORD = "password";

  private Certificates() {}

  /** Returns a self-signed certificate, beside which is its {@code key.pem}. */
  static Path createCertificate(Path directory, String commonName) throws Exception {
    Path tlsDirectory = Files.createTempDirectory(directory, "tls");
    Path storeFile = tlsDirectory.resolve("store.p12");
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-keystore",
                storeFile.toString()));
    command.addAll(
        Splitter.on(' ')
            .splitToList(
                "-genkeypair -alias etcd -keyalg RSA -dname CN=%s -ext san=ip:127.0.0.1 -ext bc=ca:true -storepass %s"
                    .formatted(commonName, STORE_PASSWORD)));
    Programs.runCommand(command).checkSuccess();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), STORE_PASSWORD.toCharArray());
    var _ =
        writePem(
            tlsDirectory.resolve("key.pem"),
            "PRIVATE KEY",
            store.getKey("etcd", STORE_PASSWORD.toCharArray()).getEncoded());
    return writePem(
        tlsDirectory.resolve("cert.pem"), "CERTIFICATE", store.getCertificate("etcd").getEncoded());
  }

  private static Path writePem(Path file, String label, byte[] content) throws IOException {
    return Files.writeString(
        file,
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content), label));
  }
}
