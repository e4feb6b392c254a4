package io.tidemark.archive.encryption;

import com.google.common.base.Throwables;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.JsonKeysetReader;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.Parameters;
import com.google.crypto.tink.TinkJsonProtoKeysetFormat;
import com.google.crypto.tink.aead.AeadConfig;
import com.google.crypto.tink.aead.PredefinedAeadParameters;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.file.TextFiles;
import io.tidemark.runtime.text.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.databind.JsonNode;

/** Creates, rotates and reads cleartext Tink JSON keyset files. */
public final class Keysets {
  /** A plain AES-GCM key is safe for only 2^32 frames, which a large task writes within weeks. */
  private static final Parameters KEY_PARAMETERS =
      PredefinedAeadParameters.XAES_256_GCM_192_BIT_NONCE;

  /** Matches the encoding of the shortest key, of 16 bytes. */
  private static final Pattern BASE64_TEXT = Pattern.compile("[A-Za-z0-9+/_-]{22,}");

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
      json = TextFiles.readText(keysetFile);
    } catch (InvalidInputException e) {
      throw new KeysetException("cannot read encryption keyset: " + e.getMessage());
    }
    try {
      return TinkJsonProtoKeysetFormat.parseKeyset(json, InsecureSecretKeyAccess.get());
    } catch (GeneralSecurityException e) {
      // The exception is not attached, because a parser's message can quote key material.
      throw new KeysetException(
          "%s is not a Tink JSON keyset: %s".formatted(keysetFile, describeDefect(json, e)));
    }
  }

  /** Returns the cause of {@code refusal}, without any key material of {@code json}. */
  private static String describeDefect(String json, GeneralSecurityException refusal) {
    if (json.isBlank()) {
      return "the file is empty";
    }
    JsonNode document;
    try {
      document =
          Json.MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION).readTree(json);
    } catch (JacksonException e) {
      String defect =
          e instanceof UnexpectedEndOfInputException
              ? "the file is truncated"
              : "it has invalid JSON or a repeated field";
      TokenStreamLocation location = e.getLocation();
      return location == null
          ? defect
          : "%s at line %d, column %d"
              .formatted(defect, location.getLineNr(), location.getColumnNr());
    }
    if (document.has("encryptedKeyset")) {
      return "it is encrypted; expected a cleartext keyset, as 'tidemark keyset create' writes";
    }
    if (!document.path("key").isArray()) {
      return "it is not a JSON object with the array 'key'";
    }
    Exception cause = refusal;
    try {
      // Unlike parseKeyset, the reader says which field is wrong.
      var _ = JsonKeysetReader.withString(json).read();
    } catch (IOException e) {
      cause = e;
    }
    String reason = String.valueOf(Throwables.getRootCause(cause).getMessage());
    return "a field is missing or invalid (%s)"
        .formatted(BASE64_TEXT.matcher(reason).replaceAll("..."));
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
