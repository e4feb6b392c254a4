package io.tidemark.storage;

import java.time.Instant;

/** One entry of a listing. {@code lastModified} comes from the storage service's clock. */
public record ObjectSummary(String name, long sizeBytes, Instant lastModified) {}
