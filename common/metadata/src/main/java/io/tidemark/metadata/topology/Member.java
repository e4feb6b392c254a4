package io.tidemark.metadata.topology;

import io.tidemark.api.Names;
import io.tidemark.api.ProtocolVersion;
import java.util.HashMap;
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

  /** A label, because processes of the first protocol version reject a record with a new field. */
  private static final String PROTOCOL_LABEL = "protocol";

  public Member {
    Names.checkName("process name", name);
    labels = Map.copyOf(labels);
  }

  /** Returns this record with the protocol version that this program supports. */
  public Member withLatestProtocol() {
    Map<String, String> newLabels = new HashMap<>(labels);
    newLabels.put(PROTOCOL_LABEL, Integer.toString(ProtocolVersion.LATEST.getNumber()));
    return new Member(name, role, address, newLabels);
  }

  /** Returns the number of the newest protocol version that the process supports. */
  public int getProtocolNumber() {
    String number = labels.get(PROTOCOL_LABEL);
    return number == null ? ProtocolVersion.V1.getNumber() : Integer.parseInt(number);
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
