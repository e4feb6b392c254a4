package io.tidemark.cli.group;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.client.admin.ClusterAdmin;
import picocli.CommandLine.Parameters;

/** The {@code GROUP} parameter. */
final class GroupParameter {
  @Parameters(paramLabel = "GROUP", description = "The group, as shown by 'group list'.")
  private GroupId group;

  /**
   * Returns the group if placement lists it. A request for another would wait until its timeout.
   */
  GroupId getListedGroup(ClusterAdmin admin) {
    if (admin.listGroups().stream().noneMatch(route -> route.getGroup() == group.value())) {
      throw new InvalidInputException(
          "group %s does not exist, or no leader has reported it; see 'tidemark group list'"
              .formatted(group));
    }
    return group;
  }
}
