package io.tidemark.client;

import io.tidemark.api.GroupId;
import io.tidemark.api.TidemarkException;

/** A read of a standby's ranges at a time that the standby has not applied. */
public final class StandbyReadException extends TidemarkException {
  private final int decidingGroup;

  StandbyReadException(String message, int decidingGroup) {
    super(message);
    this.decidingGroup = decidingGroup;
  }

  /** Returns the group that has the standby's applied time. */
  GroupId getDecidingGroup() {
    return new GroupId(decidingGroup);
  }
}
