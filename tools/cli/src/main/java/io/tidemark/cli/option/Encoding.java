package io.tidemark.cli.option;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.Limits;
import java.util.HexFormat;

/**
 * The text form of keys and values. A conversion that would lose information throws {@link
 * InvalidInputException}.
 */
public enum Encoding {
  UTF8 {
    @Override
    public byte[] parseBytes(String text) {
      if (!UTF_8.newEncoder().canEncode(text)) {
        throw new InvalidInputException(
            "text has an unpaired surrogate and no UTF-8 form; use --encoding hex: '%s'"
                .formatted(abbreviateText(text)));
      }
      return text.getBytes(UTF_8);
    }

    @Override
    public byte[] formatUtf8(byte[] bytes) {
      if (!Utf8.isWellFormed(bytes)) {
        throw createUtf8Error(bytes);
      }
      return bytes;
    }
  },

  HEX {
    @Override
    public byte[] parseBytes(String text) {
      try {
        return HexFormat.of().parseHex(text);
      } catch (IllegalArgumentException e) {
        throw new InvalidInputException(
            "expected an even number of hex digits: '%s'".formatted(abbreviateText(text)), e);
      }
    }

    @Override
    public byte[] formatUtf8(byte[] bytes) {
      return HexFormat.of().formatHex(bytes).getBytes(UTF_8);
    }
  };

  private static final int MAX_QUOTED_LENGTH = 80;

  public abstract byte[] parseBytes(String text);

  /** Returns the text form in UTF-8, which may be {@code bytes} itself. */
  public abstract byte[] formatUtf8(byte[] bytes);

  public static InvalidInputException createUtf8Error(byte[] bytes) {
    return new InvalidInputException(
        "a key or value is not valid UTF-8; use --encoding hex: "
            + abbreviateText(HEX.formatBytes(bytes)));
  }

  public String formatBytes(byte[] bytes) {
    return new String(formatUtf8(bytes), UTF_8);
  }

  /** Parses a key, and checks it against the store's size limits. */
  public Key parseKey(String text) {
    byte[] bytes = parseBytes(text);
    Limits.checkKeySize(bytes.length);
    return Key.wrap(bytes);
  }

  public String formatKey(Key key) {
    return formatBytes(key.getBytes());
  }

  public String formatValue(ByteString value) {
    return formatBytes(value.toByteArray());
  }

  private static String abbreviateText(String text) {
    return Ascii.truncate(text, MAX_QUOTED_LENGTH, "...");
  }
}
