package io.tidemark.placement;

import io.tidemark.api.GroupId;
import io.tidemark.api.RegionSet;
import java.util.List;

/** What a node reports about a group that it leads in the Raft term {@code term}. */
public record LedGroup(
    GroupId group,
    long term,
    List<String> members,
    List<String> caughtUpMembers,
    RegionSet regions) {}
