/*
 * Claim, publish and removal of one checkpoint object, when a conditional write can land at any
 * later time and its reply says nothing. Run it with tests/simulation/model/check-model.
 *
 * Every owner runs for ever, so each behaves as if it had been paused across any number of
 * elections. The leadership check before a write is left out: safety must not depend on it.
 */

#define OWNER_COUNT 3
#define MAX_CHECKPOINT_TS 2
#define MAX_WRITES_IN_FLIGHT 2

/* The ETag is the revision, because a body never repeats. */
typedef Checkpoint {
  byte revision;
  byte epoch;
  byte checkpoint_ts;
  bool is_removed;
}

Checkpoint stored;

/* Writes in flight: the writer's epoch, the expected revision and the new body. */
chan writes = [MAX_WRITES_IN_FLIGHT] of { byte, byte, Checkpoint };

/* What owners have been told. Only assertions read these. */
byte acknowledged_epoch;
byte acknowledged_checkpoint_ts;
bool is_removal_acknowledged;

inline copy_checkpoint(target, source) {
  target.revision = source.revision;
  target.epoch = source.epoch;
  target.checkpoint_ts = source.checkpoint_ts;
  target.is_removed = source.is_removed
}

/* Clearing a dead variable merges states that differ only in it. */
inline clear_checkpoint(target) {
  target.revision = 0;
  target.epoch = 0;
  target.checkpoint_ts = 0;
  target.is_removed = false
}

inline send_write() {
  known.revision++;
  writes ! epoch, known.revision - 1, known
}

active proctype Storage() {
  byte writer_epoch, expected_revision;
  Checkpoint body;
end:
  do
  :: atomic {
       writes ? writer_epoch, expected_revision, body;
       if
       :: writes ! writer_epoch, expected_revision, body /* Later writes overtake this one. */
       :: skip /* The write is lost or rejected. */
       :: expected_revision == stored.revision ->
          assert(writer_epoch >= stored.epoch && writer_epoch >= acknowledged_epoch);
          assert(body.checkpoint_ts >= stored.checkpoint_ts);
          assert(body.checkpoint_ts >= acknowledged_checkpoint_ts);
          assert(body.checkpoint_ts == stored.checkpoint_ts || writer_epoch == stored.epoch);
          assert(!is_removal_acknowledged);
          copy_checkpoint(stored, body)
       fi;
       writer_epoch = 0;
       expected_revision = 0;
       clear_checkpoint(body)
     }
  od
}

/*
 * Reads the object, and any time later decides as CheckpointTransitions does. An accepted write is
 * the case in which the next read directly follows the write's landing.
 */
active [OWNER_COUNT] proctype Owner() {
  byte epoch = _pid;
  Checkpoint known;
  do
  :: d_step { copy_checkpoint(known, stored) };
     atomic {
       nfull(writes);
       if
       :: known.is_removed -> is_removal_acknowledged = true
       :: !known.is_removed && known.epoch > epoch -> skip /* Deposed. */
       :: !known.is_removed && known.epoch < epoch -> known.epoch = epoch; send_write()
       :: !known.is_removed && known.epoch == epoch ->
          acknowledged_epoch = (epoch > acknowledged_epoch -> epoch : acknowledged_epoch);
          acknowledged_checkpoint_ts = known.checkpoint_ts;
          if
          :: known.checkpoint_ts < MAX_CHECKPOINT_TS -> known.checkpoint_ts++; send_write()
          :: known.is_removed = true; send_write()
          fi
       fi;
       clear_checkpoint(known)
     }
  od
}
