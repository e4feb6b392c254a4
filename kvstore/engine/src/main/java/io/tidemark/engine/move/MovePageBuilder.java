package io.tidemark.engine.move;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.engine.proto.Handoff;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.engine.proto.MoveSection;
import io.tidemark.engine.proto.MoveStage;
import io.tidemark.engine.storage.Storage;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the rows of one {@link MovePage}, from its start position up to a size limit. */
final class MovePageBuilder {
  private final MovePage.Builder page;
  private final Position start;
  private final PageLimits limits;
  private final Map<MoveStage, List<Map.Entry<Key, byte[]>>> rowsByStage =
      new EnumMap<>(MoveStage.class);
  private long byteCount;
  private boolean hasFile;
  private @Nullable Position lastPosition;

  /** Takes over {@code page}, which has its header and start position but no end position. */
  MovePageBuilder(MovePage.Builder page, PageLimits limits) {
    this.page = page;
    this.limits = limits;
    start = Position.fromMessage(page.getStart());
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

  /**
   * Adds the row if it belongs to this page. Rows must be offered in the order of positions. The
   * shared locks of a key have the same position, and one page takes them all.
   */
  void offerRow(MoveStage stage, Key key, Supplier<byte[]> valueSupplier) {
    var position = new Position(stage, key);
    if (isFull() || position.isBefore(start)) {
      return;
    }
    boolean fitsFile = stage == start.stage() && start.isInVersions();
    if (byteCount >= (fitsFile ? limits.fileBytes() : limits.rowBytes())
        && !position.equals(lastPosition)) {
      page.setEnd(position.toMessage());
      return;
    }
    lastPosition = position;
    hasFile = byteCount >= limits.rowBytes();
    byte[] value = valueSupplier.get();
    rowsByStage.computeIfAbsent(stage, _ -> new ArrayList<>()).add(Map.entry(key, value));
    byteCount += key.size() + value.length;
  }

  long getReadOffset() {
    return page.getReadOffset();
  }

  MovePage buildPrecopyPage(Storage storage) {
    if (hasFile) {
      page.setFile(storage.createFile(requireNonNull(rowsByStage.remove(start.stage()))));
    }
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
    rowsByStage.forEach(
        (stage, rows) -> {
          MoveSection.Builder section = page.addSectionsBuilder().setStage(stage);
          for (Map.Entry<Key, byte[]> row : rows) {
            section
                .addKeys(row.getKey().toByteString())
                .addValues(UnsafeByteOperations.unsafeWrap(row.getValue()));
          }
        });
    return page.build();
  }
}
