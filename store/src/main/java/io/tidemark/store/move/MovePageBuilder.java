package io.tidemark.store.move;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.store.proto.Handoff;
import io.tidemark.store.proto.MovePage;
import io.tidemark.store.proto.MoveSection;
import io.tidemark.store.proto.MoveStage;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Collects the rows of one {@link MovePage}, from its start position up to a size limit. */
final class MovePageBuilder {
  private final MovePage.Builder page;
  private final Position start;
  private final Map<MoveStage, MoveSection.Builder> sections = new EnumMap<>(MoveStage.class);
  private long remainingBytes;

  /** Takes over {@code page}, which has its header and start position but no end position. */
  MovePageBuilder(MovePage.Builder page, int maxBytes) {
    checkArgument(maxBytes > 0, "maxBytes must be positive: maxBytes=%s", maxBytes);
    this.page = page;
    start = Position.fromMessage(page.getStart());
    remainingBytes = maxBytes;
  }

  /** Returns whether a row has been refused. The next page starts at that row. */
  boolean isFull() {
    return page.hasEnd();
  }

  /** Returns the row keys of {@code stage} that the page can still take. */
  Optional<KeyRange> findRemainingKeys(MoveStage stage) {
    if (isFull() || stage.getNumber() < start.stage().getNumber()) {
      return Optional.empty();
    }
    return Optional.of(
        stage == start.stage() ? new KeyRange(start.key(), Key.MAXIMUM) : KeyRange.ALL);
  }

  /** Adds the row if it belongs to this page. Rows must be offered in the order of positions. */
  void offerRow(MoveStage stage, Key key, Supplier<byte[]> valueSupplier) {
    var position = new Position(stage, key);
    if (isFull() || position.isBefore(start)) {
      return;
    }
    if (remainingBytes <= 0) {
      page.setEnd(position.toMessage());
      return;
    }
    byte[] value = valueSupplier.get();
    sections
        .computeIfAbsent(stage, _ -> MoveSection.newBuilder().setStage(stage))
        .addKeys(key.toByteString())
        .addValues(UnsafeByteOperations.unsafeWrap(value));
    remainingBytes -= key.size() + value.length;
  }

  long getReadOffset() {
    return page.getReadOffset();
  }

  MovePage buildPrecopyPage() {
    return buildPage(Position.ofChange(page.getReadOffset()));
  }

  MovePage buildReleasedPage(Handoff handoff) {
    if (!isFull()) {
      page.setHandoff(handoff);
    }
    return buildPage(new Position(MoveStage.COMPLETE, Key.MINIMUM));
  }

  private MovePage buildPage(Position phaseEnd) {
    if (!isFull()) {
      page.setEnd(phaseEnd.toMessage());
    }
    sections.values().forEach(page::addSections);
    return page.build();
  }
}
