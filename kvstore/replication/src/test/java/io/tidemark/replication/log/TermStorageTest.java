package io.tidemark.replication.log;

import static io.tidemark.replication.FileSyncs.recordSyncs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.StablePBMeta;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.io.ProtoBufFile;
import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TermStorageTest {
  private static final PeerId CANDIDATE = new PeerId("b", 1);

  @TempDir Path directory;
  private final List<RaftException> failures = new ArrayList<>();

  @Test
  void detectsEveryFlippedBit() throws IOException {
    assertThat(openStorage().setTermAndVotedFor(300, CANDIDATE)).isTrue();
    byte[] contents = Files.readAllBytes(getFile());

    for (int bit = 0; bit < contents.length * Byte.SIZE; bit++) {
      byte[] damaged = contents.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(getFile(), damaged);

      assertThatThrownBy(this::openStorage, "bit=%d", bit).isInstanceOf(DamagedFileException.class);
    }
  }

  @Test
  void exchangesItsFileWithEarlierReleases() throws IOException {
    var oldFile = new ProtoBufFile(getFile().toString());
    oldFile.save(StablePBMeta.newBuilder().setTerm(5).setVotedfor("b:1").build(), false);

    TermStorage storage = openStorage();
    assertThat(storage.getTerm()).isEqualTo(5);
    assertThat(storage.getVotedFor()).isEqualTo(CANDIDATE);

    assertThat(storage.setTermAndVotedFor(6, PeerId.emptyPeer())).isTrue();
    assertThat(oldFile.<StablePBMeta>load().getTerm()).isEqualTo(6);
    assertThat(openStorage().getVotedFor().isEmpty()).isTrue();
  }

  @Test
  void syncsAVoteAndThenItsDirectoryEntry() throws IOException {
    TermStorage storage = openStorage();

    assertThat(recordSyncs(directory, () -> storage.setVotedFor(CANDIDATE)))
        .containsExactly("raft_meta.tmp", "");
  }

  @Test
  void reportsAFailedWrite() throws IOException {
    Files.createDirectory(directory.resolve("raft_meta.tmp"));

    assertThat(openStorage().setTerm(1)).isFalse();
    assertThat(failures).hasSize(1);
  }

  private Path getFile() {
    return directory.resolve("raft_meta");
  }

  private TermStorage openStorage() throws IOException {
    var storage = new TermStorage(directory, failures::add);
    storage.recoverTerm();
    return storage;
  }
}
