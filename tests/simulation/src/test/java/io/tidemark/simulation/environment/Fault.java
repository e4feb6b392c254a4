package io.tidemark.simulation.environment;

/** A kind of fault, with the highest probability at which one opportunity turns into one. */
public enum Fault {
  MESSAGE_LOSS(0.05),
  MESSAGE_DUPLICATION(0.1),
  MESSAGE_DELAY(0.05),
  LEADER_CHANGE(0.3),
  REPLICA_CRASH(0.1),
  CLIENT_CRASH(0.1),
  CLIENT_PAUSE(0.1),
  /** A deposed placement leader issues the lowest timestamp that the client may accept. */
  STALE_COMMIT_TIMESTAMP(0.5),
  AGENT_CRASH(0.1),
  UPLOAD_OUTAGE(0.1),
  /** The uploads of one node succeed in a location that no owner reads. */
  WRONG_NODE_LOCATION(0.1),
  WRONG_OWNER_LOCATION(0.3),
  MISROUTED_REPORT(0.3),
  OWNER_CHANGE(0.3),
  LATE_STORAGE_WRITE(0.3),
  LOST_STORAGE_REPLY(0.3),
  STORAGE_READ_FAILURE(0.3);

  final double maxProbability;

  Fault(double maxProbability) {
    this.maxProbability = maxProbability;
  }
}
