package io.tidemark.archive.window;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.StateObject;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.Retirement;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoredObject;
import java.util.Optional;

/**
 * An incarnation's window object. It is in clear, and in an encrypted backup it has a tag over all
 * of its content and its location.
 *
 * @param isTrusted false if the reader has a keyset that does not authenticate the object. Release
 *     0.6.0 may have written it, the backup may have been moved, or somebody may have edited it,
 *     and nothing tells these apart.
 */
public record StoredWindow(Window window, boolean isTrusted) {
  /** Ends the message about a missing or damaged window. */
  public static final String REPAIR_HINT = "rebuild it with 'tidemark backup repair'";

  /** Reads the object without checking its tag. Nothing may be deleted because of the result. */
  public static Optional<StoredWindow> readWindow(ObjectStore store, BackupLayout layout) {
    return readWindow(store, layout, Encryption.NONE);
  }

  /** Reads the window object, which may not exist until maintenance first runs. */
  public static Optional<StoredWindow> readWindow(
      ObjectStore store, BackupLayout layout, Encryption encryption) {
    return openObject(store, layout, encryption).readValue();
  }

  /** Returns the object for updates. It tags what it writes, so that must be trusted. */
  public static StateObject<StoredWindow> openObject(
      ObjectStore store, BackupLayout layout, Encryption encryption) {
    return new StateObject<>(
        store,
        layout.getWindowName(),
        object -> decodeWindow(store, layout, encryption, object),
        stored -> stored.encodeWindow(store, layout, encryption));
  }

  public static StoredWindow ofTrusted(Window window) {
    return new StoredWindow(window, /* isTrusted= */ true);
  }

  private static StoredWindow decodeWindow(
      ObjectStore store, BackupLayout layout, Encryption encryption, StoredObject object) {
    String name = layout.getWindowName();
    FileFooter footer = decodeFooter(store, name, object);
    if (!footer.getIncarnation().equals(layout.incarnation().value())
        || !isWellFormed(footer.getWindow())) {
      throw new DamagedObjectException(
          name,
          "is not a window of incarnation %s; %s".formatted(layout.incarnation(), REPAIR_HINT));
    }
    return new StoredWindow(
        relocateNames(layout, footer.getWindow()),
        encryption.findKeyset().isEmpty() || hasValidTag(store, layout, encryption, footer));
  }

  private static boolean hasValidTag(
      ObjectStore store, BackupLayout layout, Encryption encryption, FileFooter footer) {
    try {
      var _ =
          encryption.decrypt(
              footer.getWindowTag().toByteArray(),
              encodeAssociatedData(store, layout, footer.getWindow()));
      return true;
    } catch (KeysetException _) {
      return false;
    }
  }

  /** The URL tells a copy from its source. An ID in the bucket could be moved with the window. */
  private static byte[] encodeAssociatedData(
      ObjectStore store, BackupLayout layout, Window window) {
    return Bytes.concat(
        (store.getUrl() + layout.getWindowName() + "\0").getBytes(UTF_8), window.toByteArray());
  }

  private static Window relocateNames(BackupLayout layout, Window stored) {
    Window.Builder window = stored.toBuilder();
    for (SnapshotEntry.Builder snapshot : window.getSnapshotsBuilderList()) {
      snapshot.setManifestName(layout.relocateName(snapshot.getManifestName()));
    }
    for (CompactedLogEntry.Builder log : window.getCompactedLogsBuilderList()) {
      log.setManifestName(layout.relocateName(log.getManifestName()));
    }
    for (Retirement.Builder retirement : window.getRetirementsBuilderList()) {
      if (retirement.hasDirectory()) {
        retirement.setDirectory(layout.relocateName(retirement.getDirectory()));
      }
    }
    return window.build();
  }

  private static FileFooter decodeFooter(ObjectStore store, String name, StoredObject object) {
    try {
      return BlockFileReader.decodeObject(store, name, object, Encryption.NONE).getFooter();
    } catch (KeysetException e) {
      throw new DamagedObjectException(
          name, "has been replaced by an encrypted file; " + REPAIR_HINT);
    } catch (DamagedObjectException e) {
      throw new DamagedObjectException(
          name, "is unreadable (%s); %s".formatted(e.getMessage(), REPAIR_HINT));
    }
  }

  private static boolean isWellFormed(Window window) {
    return window.getSnapshotsCount() > 0
        && window.getSnapshots(0).getSnapshotTs() <= window.getEarliestTs();
  }

  /** The content has a random file ID, so that an ETag never repeats. */
  private byte[] encodeWindow(ObjectStore store, BackupLayout layout, Encryption encryption) {
    checkState(isTrusted, "%s must be rebuilt before it is tagged", layout.getWindowName());
    checkState(isWellFormed(window), "window has no snapshot at or before earliest_ts: %s", window);
    var footer = FileFooter.newBuilder().setWindow(window);
    if (encryption.isEnabled()) {
      footer.setWindowTag(
          ByteString.copyFrom(
              encryption.encrypt(new byte[0], encodeAssociatedData(store, layout, window))));
    }
    return new BlockFileWriter(layout.incarnation(), Encryption.NONE)
        .sealFile(footer, BlockFileWriter.EXTENDED_VERSION)
        .content();
  }
}
