package io.tidemark.metadata.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import io.tidemark.metadata.zookeeper.Revision.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;

/**
 * The last changes of a large {@link Document}, in a small znode beside it, so that a reader need
 * not download the document again. Both are written in one transaction. A reader that finds no
 * chain from its own revision, as after a write by release 0.6.0, reads the document.
 */
record PatchLog<T>(String documentPath, Class<T> type, DocumentDiffer<T> differ) {
  private static final int MAX_PATCH_CHARACTERS = 2048;

  /** {@code patch} is JSON, and applies to the revision {@code base}. */
  record Entry(Stamp base, String patch) {}

  /** Consecutive changes. The last one has the stamp of the log's own znode. */
  record Entries(List<Entry> entries) {}

  /** Returns the current revision, or empty if that takes a read of the whole document. */
  Optional<Revision<T>> catchUp(CuratorFramework curator, Revision<T> known) throws Exception {
    Stat stat = curator.checkExists().forPath(documentPath);
    if (stat == null) {
      return Optional.empty();
    }
    if (Stamp.of(stat).equals(known.stamp())) {
      return Optional.of(known);
    }
    return readLog(curator)
        .filter(log -> log.getZxid() >= stat.getMzxid())
        .flatMap(log -> applyEntries(log, known));
  }

  /** Returns the write that must accompany the replacement of {@code current} by {@code next}. */
  CuratorOp createWrite(CuratorFramework curator, Revision<T> current, T next) throws Exception {
    Optional<Revision<Entries>> log = readLog(curator);
    List<Entry> entries = new ArrayList<>();
    T patch = differ.createPatch(current.value(), next);
    if (differ.applyPatch(current.value(), patch).equals(next)) {
      log.filter(stored -> stored.stamp().equals(current.stamp()))
          .ifPresent(stored -> entries.addAll(stored.value().entries()));
      entries.add(
          new Entry(
              current.stamp(), new String(DocumentCodec.encodeDocument(getPath(), patch), UTF_8)));
    }
    while (entries.stream().mapToInt(entry -> entry.patch().length()).sum()
        > MAX_PATCH_CHARACTERS) {
      entries.removeFirst();
    }
    byte[] bytes = DocumentCodec.encodeDocument(getPath(), new Entries(entries));
    return log.isPresent()
        ? curator.transactionOp().setData().forPath(getPath(), bytes)
        : curator.transactionOp().create().forPath(getPath(), bytes);
  }

  private Optional<Revision<T>> applyEntries(Revision<Entries> log, Revision<T> known) {
    List<Entry> entries = log.value().entries();
    int firstIndex = Iterables.indexOf(entries, entry -> entry.base().equals(known.stamp()));
    if (firstIndex < 0) {
      return Optional.empty();
    }
    T value = known.value();
    for (Entry entry : entries.subList(firstIndex, entries.size())) {
      value =
          differ.applyPatch(
              value, DocumentCodec.decodeDocument(getPath(), entry.patch().getBytes(UTF_8), type));
    }
    return Optional.of(
        new Revision<>(value, log.stamp(), known.version() + entries.size() - firstIndex));
  }

  private Optional<Revision<Entries>> readLog(CuratorFramework curator) throws Exception {
    try {
      var stat = new Stat();
      byte[] bytes = curator.getData().storingStatIn(stat).forPath(getPath());
      return Optional.of(
          new Revision<>(DocumentCodec.decodeDocument(getPath(), bytes, Entries.class), stat));
    } catch (KeeperException.NoNodeException _) {
      return Optional.empty();
    }
  }

  private String getPath() {
    return documentPath + "-patches";
  }
}
