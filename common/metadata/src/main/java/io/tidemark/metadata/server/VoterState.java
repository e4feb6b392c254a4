package io.tidemark.metadata.server;

/**
 * What a server has promised to its peers, and must not forget.
 *
 * @param acceptedEpoch the server follows no leader with a lower epoch
 */
record VoterState(long acceptedEpoch, LogPosition position) {
  static final VoterState EMPTY = new VoterState(0, LogPosition.EMPTY);

  VoterState mergeWith(VoterState other) {
    return new VoterState(
        Math.max(acceptedEpoch, other.acceptedEpoch),
        position.covers(other.position) ? position : other.position);
  }
}
