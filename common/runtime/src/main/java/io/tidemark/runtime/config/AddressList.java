package io.tidemark.runtime.config;

import com.google.common.util.concurrent.RateLimiter;
import io.tidemark.api.TidemarkException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The configured addresses of one role. They follow edits of the configuration file, so that every
 * server of the role can move while its callers run. Thread-safe.
 */
public final class AddressList {
  private static final Logger logger = LoggerFactory.getLogger(AddressList.class);
  private static final double RELOADS_PER_SECOND = 1;

  private final ClusterConfig config;
  private final Function<ClusterConfig, List<String>> selector;
  private final RateLimiter reloadLimiter = RateLimiter.create(RELOADS_PER_SECOND);
  private volatile List<String> addresses;

  private AddressList(ClusterConfig config, Function<ClusterConfig, List<String>> selector) {
    this.config = config;
    this.selector = selector;
    addresses = selector.apply(config);
  }

  public static AddressList ofPlacement(ClusterConfig config) {
    return new AddressList(config, ClusterConfig::placementAddresses);
  }

  public static AddressList ofCoordinators(ClusterConfig config) {
    return new AddressList(config, ClusterConfig::coordinatorAddresses);
  }

  public List<String> getAddresses() {
    return addresses;
  }

  /**
   * Reads the file again after a failed call. The addresses stay as they are if the file is
   * invalid, lists none, or describes another cluster.
   */
  public void reloadAddresses() {
    Path file = config.sourceFile();
    if (file == null || !reloadLimiter.tryAcquire()) {
      return;
    }
    try {
      ClusterConfig current = ClusterConfig.load(file);
      if (current.clusterId().equals(config.clusterId()) && !selector.apply(current).isEmpty()) {
        addresses = selector.apply(current);
      }
    } catch (TidemarkException e) {
      logger.debug("Keeping the addresses {}: {}", addresses, e.getMessage());
    }
  }
}
