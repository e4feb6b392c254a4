package io.tidemark.restore.worker;

import io.tidemark.api.proto.NodeAddress;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.MemberRole;
import java.util.List;
import java.util.Set;

/** The nodes that can serve as workers of a restore or a standby. */
public final class LiveNodes {
  private LiveNodes() {}

  public static List<NodeAddress> listAddresses(MetadataClient metadata) {
    Set<String> liveNames = metadata.getMembership().readLiveNames();
    return metadata.getMembership().readMembers(MemberRole.NODE).stream()
        .filter(member -> liveNames.contains(member.name()))
        .map(
            member ->
                NodeAddress.newBuilder()
                    .setName(member.name())
                    .setAddress(member.address())
                    .build())
        .toList();
  }
}
