package io.tidemark.catalog;

import io.tidemark.archive.BackupLayout;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What any process needs to find an incarnation, besides its own AWS configuration.
 *
 * @param keysetFile an absolute path that is valid on every machine, or null without encryption
 */
public record BackupLocation(String storageUrl, BackupLayout layout, @Nullable Path keysetFile) {}
