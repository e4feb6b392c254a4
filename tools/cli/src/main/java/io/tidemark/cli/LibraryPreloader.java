package io.tidemark.cli;

import com.google.common.collect.ImmutableSet;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.TlsCredentials;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.LoggerFactory;

/**
 * Initializes the libraries of a cluster client on other threads, while the main thread builds the
 * command model. A failure is ignored, because the command meets it again. See
 * journal/command-startup.md.
 */
final class LibraryPreloader implements AutoCloseable {
  private static final ImmutableSet<String> CLIENT_COMMANDS =
      ImmutableSet.of("task", "node", "kv", "region", "group");

  /** With fewer, the other threads would only delay the main one. */
  private static final int MIN_PROCESSOR_COUNT = 4;

  private final ExecutorService executor = Executors.newCachedThreadPool();

  /** Starts the work if {@code arguments} name a command that connects to a cluster. */
  LibraryPreloader(String... arguments) {
    if (arguments.length > 0
        && CLIENT_COMMANDS.contains(arguments[0])
        && Runtime.getRuntime().availableProcessors() >= MIN_PROCESSOR_COUNT) {
      var _ = executor.submit(LibraryPreloader::computeCurveTable);
      // SLF4J fails for good if another thread creates a logger just as its initialization ends.
      var _ = LoggerFactory.getILoggerFactory();
      var _ = executor.submit(TlsCredentials::loadLibraries);
      var _ = executor.submit(ChannelPool::loadLibraries);
      var _ =
          executor.submit(() -> ClusterConfig.create("preload", List.of(), List.of(), List.of()));
    }
  }

  /** Waits for the work, because Netty must delete its temporary copy of the TLS library. */
  @Override
  public void close() {
    executor.close();
  }

  /** The JDK computes a table of the curve's points for its first key or signature. */
  private static KeyPair computeCurveTable() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }
}
