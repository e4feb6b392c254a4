package io.tidemark.replication.log;

import com.alipay.sofa.jraft.entity.EnumOutter.ErrorType;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.StablePBMeta;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A replica's term and vote. SOFAJRaft modifies them under its lock; any thread may read them. */
public final class TermStorage implements RaftMetaStorage {
  private final Path file;
  private final Consumer<RaftException> failureListener;
  private volatile long term;
  private volatile PeerId votedFor = PeerId.emptyPeer();

  /** {@code failureListener} must stop the replica. */
  public TermStorage(Path directory, Consumer<RaftException> failureListener) {
    this.file = directory.resolve("raft_meta");
    this.failureListener = failureListener;
  }

  /** Reads the file, if there is one. Call it once, before SOFAJRaft calls {@link #init}. */
  public void recoverTerm() throws IOException {
    if (Files.notExists(file)) {
      return;
    }
    StablePBMeta stored = MessageFiles.readMessage(file, StablePBMeta.getDefaultInstance());
    var candidate = new PeerId();
    if (!candidate.parse(stored.getVotedfor())) {
      throw new DamagedFileException(
          "%s has the malformed vote '%s'".formatted(file, stored.getVotedfor()));
    }
    term = stored.getTerm();
    votedFor = candidate;
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public PeerId getVotedFor() {
    return votedFor;
  }

  @Override
  public boolean setTerm(long newTerm) {
    return setTermAndVotedFor(newTerm, votedFor);
  }

  @Override
  public boolean setVotedFor(PeerId candidate) {
    return setTermAndVotedFor(term, candidate);
  }

  @Override
  public boolean setTermAndVotedFor(long newTerm, PeerId candidate) {
    term = newTerm;
    votedFor = candidate;
    try {
      MessageFiles.writeMessage(
          file,
          StablePBMeta.newBuilder().setTerm(newTerm).setVotedfor(candidate.toString()).build());
      return true;
    } catch (IOException e) {
      failureListener.accept(
          new RaftException(
              ErrorType.ERROR_TYPE_META, RaftError.EIO, "cannot write %s: %s", file, e));
      return false;
    }
  }

  @Override
  public void shutdown() {}
}
