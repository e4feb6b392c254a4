package io.tidemark.replication.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Computes and checks the checksums in a snapshot's list of files. A checksum is the hexadecimal
 * 128-bit Murmur3 hash of a file's name, size and contents. Of a file with {@link
 * EmbeddedChecksums} it covers only the end. Releases up to 0.4.0 list no checksums.
 */
record FileChecker(EmbeddedChecksums embedded) {
  private static final int IDENTIFYING_BYTES = 4 << 10;

  /** Returns the list entry for the file at {@code path}, which is {@code name} in a snapshot. */
  LocalSnapshotPbMeta.File describeFile(String name, Path path) throws IOException {
    long size = Files.size(path);
    long offset = embedded.hasEmbeddedChecksums(name) ? Math.max(0, size - IDENTIFYING_BYTES) : 0;
    Hasher hasher = Hashing.murmur3_128().newHasher().putString(name, UTF_8).putLong(size);
    MoreFiles.asByteSource(path).slice(offset, size).copyTo(Funnels.asOutputStream(hasher));
    return LocalSnapshotPbMeta.File.newBuilder()
        .setName(name)
        .setMeta(LocalFileMeta.newBuilder().setChecksum(hasher.hash().toString()))
        .build();
  }

  /** Checks all but the embedded checksums, which the state machine checks when it reads. */
  void verifyListedChecksum(LocalSnapshotPbMeta.File file, Path path) throws IOException {
    if (Files.notExists(path)) {
      throw new DamagedFileException(path + " is missing");
    }
    if (file.getMeta().hasChecksum() && !describeFile(file.getName(), path).equals(file)) {
      throw new DamagedFileException(path + " is unreadable: it does not match its checksum");
    }
  }

  /** Checks every byte of the file at {@code path}. */
  void verifyFile(LocalSnapshotPbMeta.File file, Path path) throws IOException {
    verifyListedChecksum(file, path);
    if (embedded.hasEmbeddedChecksums(file.getName())) {
      embedded.verifyEmbeddedChecksums(path);
    }
  }
}
