package io.tidemark.client.routing;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.tidemark.runtime.config.AddressList;
import io.tidemark.runtime.config.ClusterConfig;
import java.util.List;

/**
 * The addresses among which a caller searches for the placement leader: the configured ones, and
 * those that a standby last reported. The leader may have restarted at an address that the caller's
 * configuration lacks. Thread-safe.
 */
public final class PlacementAddresses {
  private static final Metadata.Key<String> ADDRESS_TRAILER =
      Metadata.Key.of("tidemark-placement-address", Metadata.ASCII_STRING_MARSHALLER);

  private final AddressList configuredAddresses;
  private List<String> reportedAddresses = List.of();
  private List<String> addresses;
  private int leaderIndex;

  PlacementAddresses(ClusterConfig config) {
    configuredAddresses = AddressList.ofPlacement(config);
    addresses = combineAddresses();
  }

  /** Returns the error of the standby {@code name}, which carries {@code registeredAddresses}. */
  public static StatusRuntimeException createStandbyError(
      String name, List<String> registeredAddresses) {
    var trailers = new Metadata();
    registeredAddresses.forEach(address -> trailers.put(ADDRESS_TRAILER, address));
    return Status.UNAVAILABLE
        .withDescription(name + " is not the placement leader")
        .asRuntimeException(trailers);
  }

  synchronized List<String> getAddresses() {
    return addresses;
  }

  synchronized String getPresumedLeader() {
    return addresses.get(leaderIndex);
  }

  /** Adopts the addresses in {@code failure}, and stops presuming that {@code address} leads. */
  synchronized void recordFailure(String address, StatusRuntimeException failure) {
    String presumedLeader = getPresumedLeader();
    Metadata trailers = failure.getTrailers();
    Iterable<String> reported = trailers == null ? null : trailers.getAll(ADDRESS_TRAILER);
    if (reported != null) {
      reportedAddresses = ImmutableList.copyOf(reported);
    }
    configuredAddresses.reloadAddresses();
    addresses = combineAddresses();
    int index = addresses.indexOf(presumedLeader);
    leaderIndex =
        index < 0 || address.equals(presumedLeader) ? (index + 1) % addresses.size() : index;
  }

  /** Presumes that {@code address} leads, unless it is no longer one of the addresses. */
  synchronized void recordLeader(String address) {
    if (addresses.contains(address)) {
      leaderIndex = addresses.indexOf(address);
    }
  }

  private List<String> combineAddresses() {
    return ImmutableSet.copyOf(
            Iterables.concat(configuredAddresses.getAddresses(), reportedAddresses))
        .asList();
  }
}
