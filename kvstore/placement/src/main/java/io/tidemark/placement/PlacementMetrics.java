package io.tidemark.placement;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;

/** The metrics of a placement server. */
final class PlacementMetrics {
  static final Gauge IS_LEADER =
      Gauge.builder()
          .name("tidemark_placement_is_leader")
          .help("1 on the elected placement server, else 0.")
          .register();
  static final Counter TIMESTAMPS =
      Counter.builder()
          .name("tidemark_placement_timestamps_total")
          .help("Timestamps issued.")
          .register();
  static final Counter REPORTED_REGIONS =
      Counter.builder()
          .name("tidemark_placement_reported_regions_total")
          .help("Regions listed in heartbeats. It follows churn and leader changes.")
          .register();
  static final Counter ROUTE_LOOKUPS =
      Counter.builder()
          .name("tidemark_placement_route_lookups_total")
          .help("Route lookups answered.")
          .register();
  static final Counter ROUTE_PAGES =
      Counter.builder()
          .name("tidemark_placement_route_pages_total")
          .help("Route pages sent. A client needs each page once.")
          .register();
  static final Counter ROUTE_BYTES =
      Counter.builder()
          .name("tidemark_placement_route_lookup_bytes_total")
          .help("Bytes in the answers to route lookups.")
          .register();
  static final Counter REJECTED_CALLS =
      Counter.builder()
          .name("tidemark_placement_rejected_calls_total")
          .help("Calls refused because too many of their kind were in progress.")
          .labelNames("kind")
          .register();

  private PlacementMetrics() {}
}
