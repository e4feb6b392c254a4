package io.tidemark.feedcontract;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.Row;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The behavior that Tidemark needs from a {@link BatchTarget}. */
public abstract class BatchTargetContract {
  protected abstract BatchTarget getTarget();

  @Test
  public void keepsRowsAndExcludesSecondRestore() {
    BatchTarget target = getTarget();
    Optional<String> progress = Optional.of("first");
    assertThat(target.replaceProgress(Optional.empty(), progress)).isTrue();
    assertThat(target.replaceProgress(Optional.empty(), Optional.of("second"))).isFalse();
    assertThat(target.replaceProgress(Optional.of("second"), Optional.empty())).isFalse();
    assertThat(target.readProgress()).isEqualTo(progress);

    List<Row> rows = List.of(new Row(Key.ofUtf8("target/1"), ByteString.EMPTY));
    target.writeRows(rows);
    target.writeRows(rows);
    Row firstRow = target.scanRows(KeyRange.ALL, 1).getFirst();

    assertThat(target.replaceProgress(progress, Optional.empty())).isTrue();
    assertThat(target.readProgress()).isEmpty();
    assertThat(target.scanRows(KeyRange.ALL, 1)).startsWith(firstRow);
    assertThat(target.scanRows(KeyRange.ofUtf8("target/", "target0"), 1)).isEqualTo(rows);
  }
}
