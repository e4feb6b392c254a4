package io.tidemark.etcd;

import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.store.SidecarAdapter;

/** Serves {@code etcd://HOST:PORT,HOST:PORT?cacert=FILE&cert=FILE&key=FILE}. */
public final class EtcdAdapter implements SidecarAdapter {
  @Override
  public String getScheme() {
    return "etcd";
  }

  @Override
  public ChangeSource openSource(String url) {
    return new EtcdSource(EtcdClient.createWithoutProxy(EtcdUrl.parse(url)));
  }

  @Override
  public BatchTarget openTarget(String url) {
    return new EtcdTarget(new EtcdClient(EtcdUrl.parse(url)));
  }
}
