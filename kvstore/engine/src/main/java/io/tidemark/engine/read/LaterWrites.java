package io.tidemark.engine.read;

import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.AdminRedirect;
import io.tidemark.api.proto.ChangeMessage;
import io.tidemark.api.proto.LaterWritesRequest;
import io.tidemark.api.proto.LaterWritesResponse;
import io.tidemark.api.proto.VersionPosition;
import io.tidemark.engine.error.CommandRejectedException;
import io.tidemark.engine.mvcc.Version;
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.storage.PreparedRead;
import io.tidemark.engine.storage.RowIterator;
import io.tidemark.engine.storage.StorageReader;
import io.tidemark.engine.storage.Table;
import java.util.List;

/** Lists the versions that were committed after a time, which a rewind saves and undoes. */
public final class LaterWrites {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_SCANNED_ROWS = 1 << 17;

  private final StorageReader reader;
  private final LaterWritesRequest request;
  private final LaterWritesResponse.Builder page = LaterWritesResponse.newBuilder();
  private int byteCount;

  private LaterWrites(StorageReader reader, LaterWritesRequest request) {
    this.reader = reader;
    this.request = request;
  }

  /** Prepares a page. It has the redirect {@code KEY_NOT_HELD} if the group lacks a range. */
  public static PreparedRead<LaterWritesResponse> preparePage(
      RegionTable regions, LaterWritesRequest request) {
    KeyRanges ranges = KeyRanges.fromMessages(request.getRangesList());
    try {
      ranges.forEach(regions::checkHeld);
    } catch (CommandRejectedException _) {
      var response = LaterWritesResponse.newBuilder();
      response.getRedirectBuilder().setReason(AdminRedirect.Reason.KEY_NOT_HELD);
      return _ -> response.build();
    }
    var unread = new KeyRange(Key.of(request.getPosition().getKey()), Key.MAXIMUM);
    return snapshot -> new LaterWrites(snapshot, request).readPage(ranges.clip(unread));
  }

  private LaterWritesResponse readPage(List<KeyRange> ranges) {
    try (RowIterator rows = reader.openIterator(Table.LATEST, ranges)) {
      for (int rowCount = 0; !page.hasNextPosition() && rows.advanceRow(); rowCount++) {
        Version latest = VersionStore.decodeLatest(rows.getValue());
        if (rowCount == MAX_SCANNED_ROWS) {
          setNextPosition(rows.getKey(), latest);
        } else if (latest.commitTs() > request.getAfterTs()) {
          addVersions(rows.getKey(), latest);
        }
      }
    }
    return page.build();
  }

  private void addVersions(Key key, Version latest) {
    VersionPosition start = request.getPosition();
    long maxTs = key.equals(Key.of(start.getKey())) ? start.getMaxTs() : Long.MAX_VALUE;
    for (Version version = VersionStore.findVisible(reader, key, latest, maxTs);
        version != null && version.commitTs() > request.getAfterTs();
        version = VersionStore.findVisible(reader, key, latest, version.commitTs() - 1)) {
      if (byteCount >= MAX_PAGE_BYTES) {
        setNextPosition(key, version);
        return;
      }
      ChangeMessage change = new Change(key, version.commitTs(), version.value()).toMessage();
      page.addChanges(change);
      byteCount += change.getSerializedSize();
    }
  }

  private void setNextPosition(Key key, Version version) {
    page.getNextPositionBuilder().setKey(key.toByteString()).setMaxTs(version.commitTs());
  }
}
