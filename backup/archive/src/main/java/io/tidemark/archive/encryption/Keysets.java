package io.tidemark.archive.encryption;

import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.Parameters;
import com.google.crypto.tink.TinkJsonProtoKeysetFormat;
import com.google.crypto.tink.aead.AeadConfig;
import com.google.crypto.tink.aead.PredefinedAeadParameters;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.file.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.function.Consumer;

/** Creates, rotates and reads cleartext Tink JSON keyset files. */
public final class Keysets {
  /** A plain AES-GCM key is safe for only 2^32 frames, which a large task writes within weeks. */
  private static final Parameters KEY_PARAMETERS =
      PredefinedAeadParameters.XAES_256_GCM_192_BIT_NONCE;

  static {
    try {
      AeadConfig.register();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot register Tink's AEAD key types", e);
    }
  }

  private Keysets() {}

  /**
   * Writes a new keyset with one XAES-256-GCM key, readable by its owner only. Returns the key ID.
   */
  @CanIgnoreReturnValue
  public static int createKeyset(Path keysetFile) {
    if (Files.exists(keysetFile)) {
      throw new InvalidInputException("keyset file " + keysetFile + " already exists");
    }
    return addPrimaryKey(KeysetHandle.newBuilder(), json -> TextFiles.writeText(keysetFile, json));
  }

  /** Adds a new primary key and keeps the earlier keys for decryption. Returns the new key ID. */
  @CanIgnoreReturnValue
  public static int rotateKeyset(Path keysetFile) {
    return addPrimaryKey(
        KeysetHandle.newBuilder(readKeyset(keysetFile)),
        json -> TextFiles.replaceText(keysetFile, json));
  }

  static KeysetHandle readKeyset(Path keysetFile) {
    String json;
    try {
      json = Files.readString(keysetFile);
    } catch (IOException e) {
      throw new KeysetException("cannot read encryption keyset %s: %s".formatted(keysetFile, e));
    }
    try {
      return TinkJsonProtoKeysetFormat.parseKeyset(json, InsecureSecretKeyAccess.get());
    } catch (GeneralSecurityException e) {
      // The cause is omitted because a parser's message can quote key material.
      throw new KeysetException(keysetFile + " is not a Tink JSON keyset");
    }
  }

  private static int addPrimaryKey(KeysetHandle.Builder builder, Consumer<String> jsonWriter) {
    try {
      KeysetHandle keyset =
          builder
              .addEntry(
                  KeysetHandle.generateEntryFromParameters(KEY_PARAMETERS)
                      .withRandomId()
                      .makePrimary())
              .build();
      jsonWriter.accept(
          TinkJsonProtoKeysetFormat.serializeKeyset(keyset, InsecureSecretKeyAccess.get()));
      return keyset.getPrimary().getId();
    } catch (GeneralSecurityException e) {
      throw new TidemarkException("cannot add a key to the keyset: " + e.getMessage(), e);
    }
  }
}
