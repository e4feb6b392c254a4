package io.tidemark.replication.staging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.FileIdentity;
import org.junit.jupiter.api.Test;

class FileEntryFormatTest {
  /** An entry of format version 1, which every later release must replay. */
  private static final ByteString FIXTURE =
      ByteString.fromHex("0066696c6501" + "0a" + "0a016e10031d04030201" + "0a00");

  @Test
  void encodesAndParsesVersion1() {
    var file = FileIdentity.newBuilder().setName("n").setSizeBytes(3).setChecksum(0x01020304);
    var entry = new FileEntry(file.build(), ByteString.fromHex("0a00"));

    assertThat(entry.encodeEntry()).isEqualTo(FIXTURE);
    assertThat(FileEntry.parseEntry(FIXTURE)).contains(entry);
    assertThat(FileEntry.parseEntry(entry.payload())).isEmpty();
  }
}
