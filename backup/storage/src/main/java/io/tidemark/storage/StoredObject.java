package io.tidemark.storage;

/** The content of an object, and the ETag that identifies that content in a conditional write. */
public record StoredObject(byte[] content, String etag) {}
