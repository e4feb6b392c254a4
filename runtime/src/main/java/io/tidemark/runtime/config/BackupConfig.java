package io.tidemark.runtime.config;

/** The {@code [backup]} section. */
public record BackupConfig() {}
