package io.tidemark.archive.window;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.api.IncarnationId;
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
 * One version of an incarnation's window object.
 *
 * @param etag the condition for replacing this version
 */
public record StoredWindow(Window window, String etag) {
  /** Ends the message about a missing or damaged window. */
  public static final String REPAIR_HINT = "rebuild it with 'tidemark backup repair'";

  /** Reads the window object, which does not exist until maintenance first runs. */
  public static Optional<StoredWindow> readWindow(ObjectStore store, BackupLayout layout) {
    return openObject(store, layout)
        .readVersion()
        .map(version -> new StoredWindow(version.value(), version.etag()));
  }

  public static StateObject<Window> openObject(ObjectStore store, BackupLayout layout) {
    return new StateObject<>(
        store,
        layout.getWindowName(),
        object -> decodeWindow(store, layout, object),
        window -> encodeWindow(layout.incarnation(), window));
  }

  private static Window decodeWindow(ObjectStore store, BackupLayout layout, StoredObject object) {
    String name = layout.getWindowName();
    FileFooter footer = decodeFooter(store, name, object);
    if (!footer.getIncarnation().equals(layout.incarnation().value())
        || !isWellFormed(footer.getWindow())) {
      throw new DamagedObjectException(
          name,
          "is not a window of incarnation %s; %s".formatted(layout.incarnation(), REPAIR_HINT));
    }
    return relocateNames(layout, footer.getWindow());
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

  /** Returns the object's content. It has a random file ID, so that an ETag never repeats. */
  public static byte[] encodeWindow(IncarnationId incarnation, Window window) {
    checkArgument(
        isWellFormed(window), "window has no snapshot at or before earliest_ts: %s", window);
    var writer = new BlockFileWriter(incarnation, Encryption.NONE);
    var footer = FileFooter.newBuilder().setWindow(window);
    // A compactor of release 0.4.0 would ignore both fields, so it has to refuse the window.
    return window.getPinsCount() > 0 || window.getIsDeleted()
        ? writer.sealFile(footer, BlockFileWriter.EXTENDED_VERSION).content()
        : writer.sealFile(footer).content();
  }
}
