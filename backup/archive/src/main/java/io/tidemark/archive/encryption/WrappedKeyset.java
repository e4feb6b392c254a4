package io.tidemark.archive.encryption;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.Aead;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.RegistryConfiguration;
import com.google.crypto.tink.TinkProtoKeysetFormat;
import com.google.crypto.tink.aead.PredefinedAeadParameters;
import io.tidemark.runtime.text.Json;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A keyset file without a cleartext key. A random wrapping key encrypts the keyset, and each key
 * service encrypts that key. A rotation keeps the wrapping key, so running servers need no service
 * for it. See docs/formats.md.
 */
record WrappedKeyset(List<Wrapping> wrappings, byte[] encryptedKeyset) {
  private static final int FORMAT_VERSION = 1;
  private static final byte[] ASSOCIATED_DATA = "tidemark-keyset/1".getBytes(UTF_8);

  /** The wrapping key, as the key service {@code kms} has encrypted it. */
  record Wrapping(String kms, String ciphertext) {}

  /** No cleartext keyset has this text, because its strings are base64 and type names. */
  static boolean isWrapped(String json) {
    return json.contains("\"wrappings\"");
  }

  /** Uses a new wrapping key, so that a service which is not in {@code uris} loses its access. */
  static WrappedKeyset wrapKeyset(KeysetHandle keyset, List<String> uris)
      throws GeneralSecurityException {
    byte[] key =
        TinkProtoKeysetFormat.serializeKeyset(
            KeysetHandle.generateNew(PredefinedAeadParameters.AES256_GCM),
            InsecureSecretKeyAccess.get());
    return encryptKeyset(keyset, WrappingKeys.wrapKey(key, uris), key);
  }

  WrappedKeyset withKeyset(KeysetHandle keyset) throws GeneralSecurityException {
    return encryptKeyset(keyset, wrappings, WrappingKeys.unwrapKey(wrappings));
  }

  KeysetHandle unwrapKeyset() throws GeneralSecurityException {
    Aead aead = createAead(WrappingKeys.unwrapKey(wrappings));
    return TinkProtoKeysetFormat.parseKeyset(
        aead.decrypt(encryptedKeyset, ASSOCIATED_DATA), InsecureSecretKeyAccess.get());
  }

  private static WrappedKeyset encryptKeyset(
      KeysetHandle keyset, List<Wrapping> wrappings, byte[] key) throws GeneralSecurityException {
    byte[] plaintext = TinkProtoKeysetFormat.serializeKeyset(keyset, InsecureSecretKeyAccess.get());
    return new WrappedKeyset(wrappings, createAead(key).encrypt(plaintext, ASSOCIATED_DATA));
  }

  private static Aead createAead(byte[] key) throws GeneralSecurityException {
    return TinkProtoKeysetFormat.parseKeyset(key, InsecureSecretKeyAccess.get())
        .getPrimitive(RegistryConfiguration.get(), Aead.class);
  }

  static WrappedKeyset parseJson(String json) throws GeneralSecurityException {
    try {
      JsonNode document = Json.MAPPER.readTree(json);
      int version = document.required("format_version").intValue();
      if (version != FORMAT_VERSION) {
        throw new GeneralSecurityException(
            "it has format_version %d, and this release reads %d"
                .formatted(version, FORMAT_VERSION));
      }
      List<Wrapping> wrappings =
          document
              .required("wrappings")
              .valueStream()
              .map(
                  wrapping ->
                      new Wrapping(
                          wrapping.required("kms").asString(),
                          wrapping.required("ciphertext").asString()))
              .toList();
      if (wrappings.isEmpty()) {
        throw new GeneralSecurityException("it names no key service");
      }
      return new WrappedKeyset(
          wrappings, Base64.getDecoder().decode(document.required("encrypted_keyset").asString()));
    } catch (JacksonException | IllegalArgumentException _) {
      throw new GeneralSecurityException("it is truncated, or a field is missing or invalid");
    }
  }

  String formatJson() {
    ObjectNode document = Json.MAPPER.createObjectNode().put("format_version", FORMAT_VERSION);
    ArrayNode array = document.putArray("wrappings");
    wrappings.forEach(
        wrapping ->
            array.addObject().put("kms", wrapping.kms()).put("ciphertext", wrapping.ciphertext()));
    document.put("encrypted_keyset", Base64.getEncoder().encodeToString(encryptedKeyset));
    return document.toPrettyString() + "\n";
  }
}
