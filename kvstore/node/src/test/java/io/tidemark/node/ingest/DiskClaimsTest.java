package io.tidemark.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.tidemark.runtime.file.DiskReserve;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskClaimsTest {
  private final AtomicLong freeBytes = new AtomicLong(1100);
  private final AtomicLong nowNanos = new AtomicLong();
  private final DiskClaims claims =
      new DiskClaims(
          new DiskReserve(1000, freeBytes::get),
          new Ticker() {
            @Override
            public long read() {
              return nowNanos.get();
            }
          });

  @Test
  void concurrentFilesCannotTakeTheSameSpace() {
    assertThat(claims.tryClaim(60)).isTrue();
    assertThat(claims.tryClaim(60)).isFalse();

    freeBytes.addAndGet(-60);
    assertThat(claims.tryClaim(40)).isFalse();
    nowNanos.addAndGet(DiskClaims.CLAIM_LIFETIME.toNanos());

    assertThatThrownBy(() -> claims.tryClaim(41)).hasMessageContaining("not enough disk space");
    assertThat(claims.tryClaim(40)).isTrue();
  }
}
