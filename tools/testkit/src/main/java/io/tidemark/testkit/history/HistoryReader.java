package io.tidemark.testkit.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.testkit.proto.TransactionRecordMessage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads history files in constant memory. */
public final class HistoryReader {
  private HistoryReader() {}

  /** Passes each record of {@code path} to {@code consumer}, in the order of completion. */
  public static void readHistory(Path path, Consumer<TransactionRecord> consumer)
      throws IOException {
    try (InputStream stream = Files.newInputStream(path)) {
      var header = ByteString.copyFrom(stream.readNBytes(HistoryCodec.HEADER.size()));
      if (!header.equals(HistoryCodec.HEADER)) {
        throw new InvalidInputException("not a version 1 history file: " + path);
      }
      var input = CodedInputStream.newInstance(stream);
      while (!input.isAtEnd()) {
        input.resetSizeCounter(); // The 2 GB limit otherwise applies to the whole file.
        consumer.accept(
            HistoryCodec.decodeRecord(
                input.readMessage(
                    TransactionRecordMessage.parser(), ExtensionRegistryLite.getEmptyRegistry())));
      }
    } catch (InvalidProtocolBufferException e) {
      throw new InvalidInputException("history file is truncated or corrupt: " + path, e);
    } catch (NoSuchFileException e) {
      throw new InvalidInputException("history file does not exist: " + path, e);
    }
  }
}
