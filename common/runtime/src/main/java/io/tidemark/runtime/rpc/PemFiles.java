package io.tidemark.runtime.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.util.CertificateUtils;
import io.tidemark.api.InvalidInputException;
import io.tidemark.runtime.file.TextFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;

/** Reads certificates and keys. Each method throws {@link InvalidInputException} for a bad file. */
public final class PemFiles {
  private PemFiles() {}

  /** Returns the one or more certificates in {@code file}. */
  public static List<X509Certificate> readCertificates(Path file) {
    try {
      X509Certificate[] certificates = CertificateUtils.getX509Certificates(openFile(file));
      if (certificates.length == 0) {
        throw new CertificateException("the file is empty");
      }
      return List.of(certificates);
    } catch (CertificateException e) {
      throw new InvalidInputException(
          "%s holds no PEM certificate: %s".formatted(file, e.getMessage()), e);
    }
  }

  public static PrivateKey readPrivateKey(Path file) {
    try {
      return CertificateUtils.getPrivateKey(openFile(file));
    } catch (GeneralSecurityException | IOException | IllegalArgumentException _) {
      // The cause is dropped because a parser's message could quote the key.
      throw new InvalidInputException(
          ("%s holds no unencrypted PKCS #8 RSA or EC key (BEGIN PRIVATE KEY);"
                  + " convert it with 'openssl pkcs8 -topk8 -nocrypt'")
              .formatted(file));
    }
  }

  private static InputStream openFile(Path file) {
    return new ByteArrayInputStream(TextFiles.readText(file).getBytes(UTF_8));
  }
}
