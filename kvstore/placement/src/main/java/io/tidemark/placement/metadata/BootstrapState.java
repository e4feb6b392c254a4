package io.tidemark.placement.metadata;

import io.tidemark.api.InvalidInputException;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a cluster's initialization, as stored in ZooKeeper. It pins the layout, because
 * groups that were initialized from different split keys would hold overlapping regions.
 *
 * @param layoutDigest a digest of the group count and the split keys; null before the first attempt
 * @param complete whether every initial group has its regions
 */
public record BootstrapState(@Nullable String layoutDigest, boolean complete) {
  public static final BootstrapState NOT_STARTED = new BootstrapState(null, false);

  public static Document<BootstrapState> openDocument(MetadataClient metadata) {
    return metadata.openDocument("bootstrap", BootstrapState.class, NOT_STARTED);
  }

  /** Returns whether an initial group may still be waiting for its first election or regions. */
  public boolean isInProgress() {
    return layoutDigest != null && !complete;
  }

  /** Begins or continues an initialization with the layout that {@code digest} identifies. */
  public BootstrapState pinLayout(String digest) {
    if (layoutDigest == null) {
      return new BootstrapState(digest, false);
    }
    if (!complete && !layoutDigest.equals(digest)) {
      throw new InvalidInputException(
          "an unfinished initialization of this cluster used another node count or other split"
              + " keys; repeat it with the same values");
    }
    return this;
  }

  public BootstrapState markComplete() {
    return new BootstrapState(layoutDigest, true);
  }
}
