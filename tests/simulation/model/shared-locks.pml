/*
 * Three transactions write one key, which is their primary. A blind one shares the key's lock with
 * other blind ones. Run it with tests/simulation/model/check-model.
 *
 * Asserts that the key's commit timestamps strictly increase, that no commit falls at or below a
 * read or the closed timestamp, that every timestamp issued after a commit is greater, and that a
 * transaction that is not blind overwrites no concurrent write. A commit also never follows that of
 * a transaction that started after it was sent, when its client may have given up on it.
 *
 * Left out: secondary keys (stored-locks.pml), expiry and repeated requests.
 */

#define MAX_SHARED_LOCKS 2
#define SKIPPED_TIMESTAMPS MAX_SHARED_LOCKS
#define MAX_OTHER_TIMESTAMPS 2
#define max(a, b) ((a) > (b) -> (a) : (b))

byte next_ts = 1;
byte other_ts_count;
byte closed_ts;
byte read_ts;
byte latest_commit_ts;
byte highest_committed_start_ts;
byte lock_count;

/* By sender: the transactions that started while its commit was in transit, as a bit set. */
byte successors[3];
byte sent_set;
byte committed_set;

bool is_lock_shared;

/* Zero unless the transaction has its lock. */
byte min_commit_ts[3];

inline issue_timestamp(ts) {
  ts = next_ts;
  next_ts = next_ts + 1 + SKIPPED_TIMESTAMPS;
  assert(ts > latest_commit_ts)
}

active [3] proctype Transaction() {
  byte start_ts, commit_ts;
  bool is_blind;
  atomic {
    if
    :: is_blind = true
    :: skip
    fi;
    issue_timestamp(start_ts);
    for (commit_ts : 0 .. 2) {
      successors[commit_ts] = successors[commit_ts] | (sent_set >> commit_ts & 1) << _pid
    }
    commit_ts = 0
  }
end_prewrite:
  d_step {
    (is_blind || latest_commit_ts <= start_ts) &&
    (lock_count == 0 || is_blind && is_lock_shared && lock_count < MAX_SHARED_LOCKS) ->
    lock_count++;
    is_lock_shared = is_blind;
    min_commit_ts[_pid] = max(max(start_ts, closed_ts), latest_commit_ts) + 1
  }
  d_step {
    issue_timestamp(commit_ts);
    assert(commit_ts >= min_commit_ts[_pid]);
    sent_set = sent_set | 1 << _pid
  }
  d_step {
    if
    :: is_blind && highest_committed_start_ts > commit_ts -> skip /* It rolls back. */
    :: else ->
       commit_ts = max(max(commit_ts, min_commit_ts[_pid]), closed_ts + 1);
       commit_ts = (is_blind -> max(commit_ts, latest_commit_ts + 1) : commit_ts);
       assert(commit_ts > latest_commit_ts && commit_ts > read_ts && commit_ts > closed_ts);
       assert(is_blind || latest_commit_ts <= start_ts);
       assert((successors[_pid] & committed_set) == 0);
       latest_commit_ts = commit_ts;
       highest_committed_start_ts = max(highest_committed_start_ts, start_ts);
       committed_set = committed_set | 1 << _pid
    fi;
    sent_set = sent_set & ~(1 << _pid);
    successors[_pid] = 0;
    min_commit_ts[_pid] = 0;
    lock_count--;
    start_ts = 0;
    commit_ts = 0
  }
}

/* Closes a timestamp, or pushes each lock and reads. Both take effect at any later time. */
active proctype ReaderAndCloser() {
  byte ts, index;
  do
  :: d_step { other_ts_count < MAX_OTHER_TIMESTAMPS -> other_ts_count++; issue_timestamp(ts) }
  :: closed_ts = ts
  :: d_step {
       for (index : 0 .. 2) {
         min_commit_ts[index] = (min_commit_ts[index] == 0 -> 0 : max(min_commit_ts[index], ts + 1))
       }
       index = 0;
       read_ts = ts
     }
  od
}
