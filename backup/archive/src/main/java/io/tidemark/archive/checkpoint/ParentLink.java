package io.tidemark.archive.checkpoint;

import io.tidemark.api.IncarnationId;
import io.tidemark.archive.proto.ParentLinkMessage;

/**
 * The base of a continued incarnation: the state that another incarnation of the same task, in the
 * same storage, had at {@code restoredTs}.
 *
 * @param hasAllRanges whether the child backs up all ranges of the parent
 */
public record ParentLink(IncarnationId incarnation, long restoredTs, boolean hasAllRanges) {
  public static ParentLink fromMessage(ParentLinkMessage message) {
    return new ParentLink(
        new IncarnationId(message.getIncarnation()),
        message.getRestoredTs(),
        message.getHasAllRanges());
  }

  public ParentLinkMessage toMessage() {
    return ParentLinkMessage.newBuilder()
        .setIncarnation(incarnation.value())
        .setRestoredTs(restoredTs)
        .setHasAllRanges(hasAllRanges)
        .build();
  }
}
