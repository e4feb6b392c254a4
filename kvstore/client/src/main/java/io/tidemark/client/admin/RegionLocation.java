package io.tidemark.client.admin;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;

/** A region, its group, and the name of the node that leads the group. */
public record RegionLocation(KeyRange range, GroupId group, String leader) {}
