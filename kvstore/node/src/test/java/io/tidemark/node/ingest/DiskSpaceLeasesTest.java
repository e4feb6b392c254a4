package io.tidemark.node.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.tidemark.runtime.file.DiskReserve;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskSpaceLeasesTest {
  private final AtomicLong freeBytes = new AtomicLong(1100);
  private final AtomicLong promisedBytes = new AtomicLong();
  private final AtomicLong nowNanos = new AtomicLong();
  private final DiskSpaceLeases leases =
      new DiskSpaceLeases(
          new DiskReserve(1000, freeBytes::get),
          promisedBytes::get,
          new Ticker() {
            @Override
            public long read() {
              return nowNanos.get();
            }
          });

  @Test
  void promisedSpaceIsNotLeased() {
    promisedBytes.set(70);

    assertThatThrownBy(() -> leases.tryAcquireLease(31))
        .hasMessageContaining("not enough disk space");
    assertThat(leases.tryAcquireLease(30)).isTrue();
  }

  @Test
  void concurrentFilesCannotTakeTheSameSpace() {
    assertThat(leases.tryAcquireLease(60)).isTrue();
    assertThat(leases.tryAcquireLease(60)).isFalse();

    freeBytes.addAndGet(-60);
    assertThat(leases.tryAcquireLease(40)).isFalse();
    nowNanos.addAndGet(DiskSpaceLeases.LEASE_DURATION.toNanos());

    assertThatThrownBy(() -> leases.tryAcquireLease(41))
        .hasMessageContaining("not enough disk space");
    assertThat(leases.tryAcquireLease(40)).isTrue();
  }
}
