package io.tidemark.api.feed;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.PredecessorMessage;

/**
 * Earlier writes to {@code range} that remain in the changelog of {@code group}, which once held
 * it.
 *
 * @param offset the exclusive end of those writes in that changelog
 * @param handoffTs at least the commit timestamp of each of those writes
 */
public record Predecessor(KeyRange range, GroupId group, long offset, long handoffTs) {
  public static Predecessor fromMessage(PredecessorMessage message) {
    return new Predecessor(
        KeyRange.fromMessage(message.getRange()),
        new GroupId(message.getGroup()),
        message.getOffset(),
        message.getHandoffTs());
  }

  public PredecessorMessage toMessage() {
    return PredecessorMessage.newBuilder()
        .setRange(range.toMessage())
        .setGroup(group.value())
        .setOffset(offset)
        .setHandoffTs(handoffTs)
        .build();
  }
}
