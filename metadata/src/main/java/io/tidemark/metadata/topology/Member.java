package io.tidemark.metadata.topology;

import io.tidemark.api.Names;
import java.util.Map;

/**
 * One server process, as of its latest start.
 *
 * @param name unique in the cluster and stable across restarts
 * @param address the advertised {@code host:port} of its gRPC server
 * @param labels its failure domains, under {@link #HOST_LABEL} and {@link #ZONE_LABEL}
 */
public record Member(String name, MemberRole role, String address, Map<String, String> labels) {
  public static final String HOST_LABEL = "host";
  public static final String ZONE_LABEL = "zone";

  public Member {
    Names.checkName("process name", name);
    labels = Map.copyOf(labels);
  }

  /** Returns the host label. A member without one counts as a host of its own. */
  public String getHost() {
    return labels.getOrDefault(HOST_LABEL, name);
  }

  /** Returns the zone label. All members without one share the zone with the empty name. */
  public String getZone() {
    return labels.getOrDefault(ZONE_LABEL, "");
  }
}
