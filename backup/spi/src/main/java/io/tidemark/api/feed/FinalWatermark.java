package io.tidemark.api.feed;

import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.FinalWatermarkMessage;
import java.util.List;

/** The watermark and predecessors that a region had when its group released it. It never rises. */
public record FinalWatermark(KeyRange range, long resolvedTs, List<Predecessor> predecessors) {
  public FinalWatermark {
    predecessors = List.copyOf(predecessors);
  }

  public static FinalWatermark fromMessage(FinalWatermarkMessage message) {
    return new FinalWatermark(
        KeyRange.fromMessage(message.getRange()),
        message.getResolvedTs(),
        message.getPredecessorsList().stream().map(Predecessor::fromMessage).toList());
  }

  public FinalWatermarkMessage toMessage() {
    return FinalWatermarkMessage.newBuilder()
        .setRange(range.toMessage())
        .setResolvedTs(resolvedTs)
        .addAllPredecessors(predecessors.stream().map(Predecessor::toMessage).toList())
        .build();
  }
}
