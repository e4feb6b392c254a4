package io.tidemark.cli.server;

import com.google.common.reflect.Reflection;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.storage.ObjectStores;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Initializes the storage and encryption libraries while a server starts. Otherwise the first task
 * makes all servers do so at once, under load, on the threads that also answer probes. See
 * journal/two-cores.md.
 */
final class StoragePreloader {
  private static final Logger logger = LoggerFactory.getLogger(StoragePreloader.class);

  private StoragePreloader() {}

  static void startPreloading() {
    Thread.ofPlatform().name("preload-storage").daemon().start(StoragePreloader::loadLibraries);
  }

  private static void loadLibraries() {
    try {
      ObjectStores.preloadLibraries();
      Reflection.initialize(Keysets.class);
    } catch (RuntimeException e) {
      logger.warn("Cannot preload the storage libraries: {}", e.toString());
    }
  }
}
