/*
 * One transaction on two regions, whose secondary lock a watermark may pass if the flush stores it.
 * Asserts that every time up to the checkpoint restores the transaction exactly. Run it with
 * tests/simulation/model/check-model.
 *
 * The regions move, agents restart, changelogs are truncated and the log is compacted at any time.
 * Left out: Raft, deposed leaders, the base snapshot, floors and the maximum age of a stored lock.
 */

#define MAX_TS 5
#define PRIMARY 0
#define SECONDARY 1
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

mtype = { ABSENT, LOCKED, RESOLVED, NO_CHANGELOG, OWN_CHANGELOG, PREDECESSOR_CHANGELOG };

typedef Region {
  byte closed_ts;
  mtype lock_state = ABSENT;
  byte min_commit_ts;
  mtype record_location = NO_CHANGELOG;

  /* From this checkpoint on, the record neither gates the region's reports nor is retained. */
  byte handoff_ts;

  byte covered_ts;

  /* The primary's record is also the decision. */
  bool is_record_stored;
}

Region regions[2];

/* Zero unless the primary has committed. */
byte commit_ts;

/* The latest expiry of the secondary lock in any segment, and in the agent's current delta chain. */
byte stored_expiry_ts;
byte chain_expiry_ts;

byte checkpoint_ts;
byte compacted_ts;
bool is_secondary_compacted;

#define is_committed(ts) (0 < commit_ts && commit_ts <= (ts))

/* A compacted log holds no decisions, and a read ignores expired locks. */
#define is_joined(ts) \
  (regions[PRIMARY].is_record_stored && commit_ts > compacted_ts && stored_expiry_ts >= (ts))

#define has_secondary(ts) \
  (commit_ts <= compacted_ts -> is_secondary_compacted \
                              : regions[SECONDARY].is_record_stored || is_joined(ts))

#define region regions[_pid]
#define is_ungated \
  (region.record_location == NO_CHANGELOG || \
   region.record_location == PREDECESSOR_CHANGELOG && region.handoff_ts <= checkpoint_ts)

inline resolve_lock() {
  region.lock_state = RESOLVED;
  region.min_commit_ts = 0;
  if
  :: commit_ts > 0 ->
     region.record_location = OWN_CHANGELOG;
     region.handoff_ts = max(commit_ts, region.closed_ts + 1)
  :: else
  fi
}

inline remove_record() {
  region.record_location = NO_CHANGELOG;
  region.handoff_ts = 0
}

inline store_lock() {
  if
  :: chain_expiry_ts < region.closed_ts ->
     if
     :: chain_expiry_ts = region.closed_ts
     :: chain_expiry_ts = region.closed_ts + 1
     fi;
     stored_expiry_ts = max(stored_expiry_ts, chain_expiry_ts)
  :: else
  fi
}

/* The group that holds the region with the index _pid, and its agent. */
active [2] proctype Group() {
  do
  :: d_step { region.closed_ts < MAX_TS -> region.closed_ts++ }
  :: d_step {
       region.lock_state == ABSENT ->
       region.lock_state = LOCKED;
       region.min_commit_ts = region.closed_ts + 1
     }
  :: d_step { /* The primary commits. */
       _pid == PRIMARY && region.lock_state == LOCKED && regions[SECONDARY].lock_state == LOCKED ->
       commit_ts = max(regions[SECONDARY].min_commit_ts, region.closed_ts + 1);
       resolve_lock()
     }
  :: d_step { /* The primary rolls back, or the secondary follows the primary. */
       region.lock_state == LOCKED && (_pid == PRIMARY || regions[PRIMARY].lock_state == RESOLVED) ->
       resolve_lock()
     }
  :: d_step { region.record_location != NO_CHANGELOG -> region.is_record_stored = true; remove_record() }
  :: d_step { /* The changelog is truncated. */
       region.record_location != NO_CHANGELOG && region.handoff_ts <= checkpoint_ts -> remove_record()
     }
  :: d_step { /* The region moves, and keeps its closed_ts and its lock. */
       region.record_location == OWN_CHANGELOG -> region.record_location = PREDECESSOR_CHANGELOG
     }
  :: d_step { _pid == SECONDARY -> chain_expiry_ts = 0 } /* A full report starts a delta chain. */
  :: d_step { /* A watermark that the lock holds, such as the last one before a move. */
       is_ungated && region.lock_state == LOCKED ->
       region.covered_ts = max(region.covered_ts, min(region.closed_ts, region.min_commit_ts - 1))
     }
  :: atomic { /* A watermark that passes the lock. */
       is_ungated ->
       if
       :: _pid == SECONDARY && region.lock_state == LOCKED && region.min_commit_ts <= region.closed_ts ->
          store_lock()
       :: else
       fi;
       region.covered_ts = region.closed_ts
     }
  od
}

/* Publishes, compacts and restores. */
active proctype Backup() {
  byte ts;
  do
  :: d_step { checkpoint_ts = min(regions[PRIMARY].covered_ts, regions[SECONDARY].covered_ts) }
  :: atomic {
       compacted_ts < checkpoint_ts ->
       ts = compacted_ts + 1;
       do
       :: ts < checkpoint_ts -> ts++
       :: break
       od;
       is_secondary_compacted = is_committed(ts) && has_secondary(ts);
       compacted_ts = ts;
       stored_expiry_ts = (stored_expiry_ts <= compacted_ts -> 0 : stored_expiry_ts);
       ts = 0
     }
  :: d_step {
       for (ts : 1 .. checkpoint_ts) {
         assert(!is_committed(ts) || regions[PRIMARY].is_record_stored && has_secondary(ts))
       }
       ts = 0
     }
  od
}
