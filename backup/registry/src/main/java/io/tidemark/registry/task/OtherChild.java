package io.tidemark.registry.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.IncarnationId;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The child in another destination of a continued task than the one that was restored.
 *
 * @param baseTs the time of {@code parent} that is its base, or null if it takes a base snapshot
 */
public record OtherChild(String storageUrl, IncarnationId parent, @Nullable Long baseTs) {
  /** Returns the ID of the child of {@code parent}, given that of the restored destination. */
  public static IncarnationId deriveId(IncarnationId firstChild, IncarnationId parent) {
    return new IncarnationId(
        UUID.nameUUIDFromBytes((firstChild + "/" + parent).getBytes(UTF_8)).toString());
  }
}
