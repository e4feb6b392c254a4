package io.tidemark.etcd;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.feedcontract.AdapterContract;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class EtcdContractTest extends AdapterContract {
  @AutoClose private static EtcdCluster etcd;
  @AutoClose private static ChangeSource source;
  @AutoClose private static BatchTarget target;

  @BeforeAll
  static void startEtcd(@TempDir Path directory) throws IOException {
    etcd = new EtcdCluster(directory, 1);
    source = new EtcdAdapter().openSource(etcd.getUrl());
    target = new EtcdAdapter().openTarget(etcd.getUrl());
  }

  @Override
  protected ChangeSource getSource() {
    return source;
  }

  @Override
  protected long commitWrites(Map<Key, Optional<ByteString>> writes) {
    return etcd.commitWrites(writes);
  }

  @Override
  protected void discardHistory(long version) {
    etcd.compactHistory(version);
  }

  @Override
  protected BatchTarget getTarget() {
    return target;
  }
}
