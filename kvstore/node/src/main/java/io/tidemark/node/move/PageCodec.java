package io.tidemark.node.move;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.node.proto.ImportPageRequest;
import java.util.zip.CRC32C;

/** Protects a page between two leaders, because its source erases the region after the move. */
final class PageCodec {
  private PageCodec() {}

  static ImportPageRequest encodeRequest(GroupId target, MovePage page) {
    ByteString bytes = page.toByteString();
    return ImportPageRequest.newBuilder()
        .setGroup(target.value())
        .setPage(bytes)
        .setPageChecksum(computeChecksum(bytes))
        .build();
  }

  /** Throws {@link UnavailableException} for a damaged page, so that the source sends it again. */
  static MovePage decodePage(ImportPageRequest request) {
    if (request.getPageChecksum() != computeChecksum(request.getPage())) {
      throw new UnavailableException("the page does not match its page_checksum");
    }
    try {
      return MovePage.parseFrom(request.getPage());
    } catch (InvalidProtocolBufferException e) {
      throw new InvalidInputException("page is not a MovePage", e);
    }
  }

  private static int computeChecksum(ByteString bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.asReadOnlyByteBuffer());
    return (int) checksum.getValue();
  }
}
