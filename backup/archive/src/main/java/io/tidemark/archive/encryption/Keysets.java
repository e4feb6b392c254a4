package io.tidemark.archive.encryption;

import static com.google.common.base.Preconditions.checkArgument;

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
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.databind.JsonNode;

/** Creates, rotates and reads keyset files: cleartext Tink JSON, or a {@link WrappedKeyset}. */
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

  /** As {@link #createKeyset(Path, List)}, in clear. */
  @CanIgnoreReturnValue
  public static int createKeyset(Path keysetFile) {
    return createKeyset(keysetFile, List.of());
  }

  /**
   * Writes a new keyset with one XAES-256-GCM key, readable by its owner only. Returns the key ID.
   *
   * @param keyServiceUris the services that can each open the file; without any it is in clear
   */
  @CanIgnoreReturnValue
  public static int createKeyset(Path keysetFile, List<String> keyServiceUris) {
    if (Files.exists(keysetFile)) {
      throw new InvalidInputException("keyset file " + keysetFile + " already exists");
    }
    try {
      KeysetHandle keyset = addPrimaryKey(KeysetHandle.newBuilder());
      TextFiles.writeText(
          keysetFile,
          keyServiceUris.isEmpty()
              ? formatCleartext(keyset)
              : WrappedKeyset.wrapKeyset(keyset, keyServiceUris).formatJson());
      return keyset.getPrimary().getId();
    } catch (GeneralSecurityException e) {
      throw createWriteFailure(keysetFile, e);
    }
  }

  /** Adds a new primary key and keeps the earlier keys for decryption. Returns the new key ID. */
  @CanIgnoreReturnValue
  public static int rotateKeyset(Path keysetFile) {
    String json = readText(keysetFile);
    try {
      KeysetHandle keyset = addPrimaryKey(KeysetHandle.newBuilder(parseKeyset(keysetFile, json)));
      TextFiles.replaceText(
          keysetFile,
          WrappedKeyset.isWrapped(json)
              ? WrappedKeyset.parseJson(json).withKeyset(keyset).formatJson()
              : formatCleartext(keyset));
      return keyset.getPrimary().getId();
    } catch (GeneralSecurityException e) {
      throw createWriteFailure(keysetFile, e);
    }
  }

  /** Wraps the same keys with exactly {@code keyServiceUris}. Returns the primary key's ID. */
  @CanIgnoreReturnValue
  public static int rewrapKeyset(Path keysetFile, List<String> keyServiceUris) {
    checkArgument(!keyServiceUris.isEmpty(), "keyServiceUris is empty");
    KeysetHandle keyset = readKeyset(keysetFile);
    try {
      TextFiles.replaceText(
          keysetFile, WrappedKeyset.wrapKeyset(keyset, keyServiceUris).formatJson());
      return keyset.getPrimary().getId();
    } catch (GeneralSecurityException e) {
      throw createWriteFailure(keysetFile, e);
    }
  }

  static KeysetHandle readKeyset(Path keysetFile) {
    return parseKeyset(keysetFile, readText(keysetFile));
  }

  private static String readText(Path keysetFile) {
    try {
      return TextFiles.readText(keysetFile);
    } catch (InvalidInputException e) {
      throw new KeysetException("cannot read encryption keyset: " + e.getMessage());
    }
  }

  private static KeysetHandle parseKeyset(Path keysetFile, String json) {
    if (WrappedKeyset.isWrapped(json)) {
      try {
        return WrappedKeyset.parseJson(json).unwrapKeyset();
      } catch (GeneralSecurityException e) {
        throw new KeysetException(
            "%s is not an intact wrapped keyset: %s".formatted(keysetFile, e.getMessage()));
      }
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

  private static KeysetHandle addPrimaryKey(KeysetHandle.Builder builder)
      throws GeneralSecurityException {
    return builder
        .addEntry(
            KeysetHandle.generateEntryFromParameters(KEY_PARAMETERS).withRandomId().makePrimary())
        .build();
  }

  private static String formatCleartext(KeysetHandle keyset) throws GeneralSecurityException {
    return TinkJsonProtoKeysetFormat.serializeKeyset(keyset, InsecureSecretKeyAccess.get());
  }

  private static TidemarkException createWriteFailure(
      Path keysetFile, GeneralSecurityException cause) {
    return new TidemarkException(
        "cannot write keyset %s: %s".formatted(keysetFile, cause.getMessage()), cause);
  }
}
