package io.tidemark.runtime.config;

/** The {@code [client]} section. */
public record ClientConfig() {}
