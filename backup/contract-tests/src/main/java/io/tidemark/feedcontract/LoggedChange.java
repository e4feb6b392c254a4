package io.tidemark.feedcontract;

import io.tidemark.api.Change;
import io.tidemark.api.GroupId;

/** A changelog record and its position. */
record LoggedChange(GroupId group, long offset, Change change) {}
