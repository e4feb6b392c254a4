package io.tidemark.archive.format;

/** A finished block file. Retry an upload with the same {@code content}: sealing is randomized. */
public record SealedFile(byte[] content, FileMetadata metadata) {}
