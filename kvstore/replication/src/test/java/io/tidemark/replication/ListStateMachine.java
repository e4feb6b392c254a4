package io.tidemark.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;

/** Appends each entry to a list and returns the list's size. Also records the role changes. */
final class ListStateMachine implements ReplicatedStateMachine<Integer>, ReplicaListener {
  static final String FAILING_VALUE = "throw";

  private static final String SNAPSHOT_FILE = "nested/values.txt";

  private final List<String> values = new ArrayList<>();
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final Semaphore loadPermit = new Semaphore(1);

  /** Blocks {@link #loadSnapshot} until {@link #resumeLoads}. */
  void pauseLoads() {
    loadPermit.acquireUninterruptibly();
  }

  boolean hasPausedLoad() {
    return loadPermit.hasQueuedThreads();
  }

  void resumeLoads() {
    loadPermit.release();
  }

  synchronized List<String> getValues() {
    return List.copyOf(values);
  }

  List<String> getEvents() {
    return events;
  }

  @Override
  public synchronized Integer applyEntry(CommittedEntry entry) {
    String value =
        entry.data().toStringUtf8()
            + entry.attachmentFile().map(ListStateMachine::readFile).orElse("");
    if (value.equals(FAILING_VALUE)) {
      throw new IllegalStateException("injected failure");
    }
    values.add(value);
    return values.size();
  }

  private static String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Runnable startSnapshot(Path directory) throws IOException {
    Path file = directory.resolve(SNAPSHOT_FILE);
    Files.createDirectories(file.getParent());
    Files.write(file, getValues());
    return () -> {};
  }

  @Override
  public synchronized void loadSnapshot(Path directory) throws IOException {
    loadPermit.acquireUninterruptibly();
    loadPermit.release();
    values.clear();
    values.addAll(Files.readAllLines(directory.resolve(SNAPSHOT_FILE)));
    events.add("loaded");
  }

  @Override
  public void prepareLeaderlessRejoin() {}

  @Override
  public void onLeadershipGained(long term) {
    events.add("gained");
  }

  @Override
  public void onDamage(Throwable cause) {
    events.add("damaged");
  }

  @Override
  public void onFailure(Throwable cause) {
    events.add("failed");
  }
}
