package io.tidemark.etcd;

import io.tidemark.api.KeyRange;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceWatermark;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** A real etcd whose scans a test can observe or delay. */
final class InterceptedSource implements ChangeSource {
  private final ChangeSource delegate;
  private volatile Function<Supplier<List<Row>>, List<Row>> scanInterceptor = Supplier::get;

  InterceptedSource(String url) {
    delegate = new EtcdAdapter().openSource(url);
  }

  /** {@code interceptor} receives the request of each page. */
  void setScanInterceptor(Function<Supplier<List<Row>>, List<Row>> interceptor) {
    scanInterceptor = interceptor;
  }

  @Override
  public SourceWatermark readWatermark() {
    return delegate.readWatermark();
  }

  @Override
  public SourceWatermark addFingerprint(SourceWatermark watermark) {
    return delegate.addFingerprint(watermark);
  }

  @Override
  public boolean isContinuation(SourceWatermark earlier, SourceWatermark later) {
    return delegate.isContinuation(earlier, later);
  }

  @Override
  public long getConnectionEpoch() {
    return delegate.getConnectionEpoch();
  }

  @Override
  public CommitReader openReader(int partition, SourceWatermark after) {
    return delegate.openReader(partition, after);
  }

  @Override
  public List<Row> scanSnapshot(long version, KeyRange range, int maxBytes) {
    return scanInterceptor.apply(() -> delegate.scanSnapshot(version, range, maxBytes));
  }

  @Override
  public void close() {
    delegate.close();
  }
}
