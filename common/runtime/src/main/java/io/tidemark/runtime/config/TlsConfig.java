package io.tidemark.runtime.config;

import java.nio.file.Path;

/**
 * The {@code [tls]} section: the PEM files of this process or command.
 *
 * @param caFile the certificate authorities that sign the certificates of all peers
 * @param certificateFile the certificate chain that this process presents
 * @param keyFile the unencrypted PKCS #8 private key of that certificate
 */
public record TlsConfig(Path caFile, Path certificateFile, Path keyFile) {
  TlsConfig resolveAgainst(Path configFile) {
    return new TlsConfig(
        configFile.resolveSibling(caFile),
        configFile.resolveSibling(certificateFile),
        configFile.resolveSibling(keyFile));
  }
}
