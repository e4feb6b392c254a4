package io.tidemark.archive.encryption;

import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Encodes a secret without protecting it. A test can make the decryption with a URI fail. */
public final class FakeKeyService implements KeyService {
  /** Runs before each decryption with its URI. */
  static final Map<String, Runnable> FAULTS = new ConcurrentHashMap<>();

  @Override
  public String getUriSyntax() {
    return "fake://NAME";
  }

  @Override
  public boolean acceptsUri(String uri) {
    return uri.startsWith("fake://");
  }

  @Override
  public String encryptSecret(String uri, byte[] secret) {
    return Base64.getEncoder().encodeToString(secret);
  }

  @Override
  public byte[] decryptSecret(String uri, String ciphertext) {
    FAULTS.getOrDefault(uri, () -> {}).run();
    return Base64.getDecoder().decode(ciphertext);
  }
}
