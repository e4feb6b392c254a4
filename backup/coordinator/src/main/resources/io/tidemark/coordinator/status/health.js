// Classifies and orders tasks, and names the next step for each reason of a blocker.

/** The level of each condition, worst first. */
const LEVELS = {
  failed: "critical",
  damaged: "critical",
  stalled: "critical",
  unknown: "warning",
  paused: "warning",
  snapshotting: "warning",
  removing: "warning",
  running: "normal",
};

/** The first step of each entry in docs/runbook.md. Backticks enclose a command. */
export const NEXT_STEPS = {
  no_owner:
    "Check that a majority of the metadata servers and a coordinator run and reach each other.",
  no_report:
    "Start the unreachable nodes or repair their network. `tidemark node list` shows each node and its replicas.",
  upload_failing: "Check the storage service, and the node's network, credentials and keyset.",
  predecessor: "Repair the node of the group that the range moved from.",
  lock: "Restore the quorum of the group that holds the transaction's primary key. `tidemark node list` shows each node and its replicas.",
  publish_failing: "Check the storage service, and the coordinators' network and credentials.",
  snapshot: "Wait for the base snapshot, or repair the error that it reports.",
  paused: "Run `tidemark task resume NAME`.",
  failed: "Repair the cause, run `tidemark task remove NAME`, and start the task again. For one of several destinations, use `tidemark task update NAME --remove-storage URL --add-storage URL`.",
  owner_heap: "Raise `-Xmx` on every coordinator, or remove a task.",
  clock_step: "Correct the clock. Monitor `tidemark backup resolve --to latest` meanwhile.",
  history_unavailable: "Start a new task now, and run `tidemark backup verify` on this one.",
};

export function classifyTask({ status, storage_error }) {
  let condition = status.state;
  if (status.damage) condition = "damaged";
  else if (condition === "running" && status.blockers.length > 0) condition = "stalled";
  else if (condition === "running" && storage_error) condition = "unknown";
  return { condition, level: LEVELS[condition] };
}

/** Orders by condition, then by the oldest checkpoint unless it advances, then by name. */
export function compareTasks(first, second) {
  const getRank = (task) => Object.keys(LEVELS).indexOf(classifyTask(task).condition);
  const getBlockedTs = ({ status }) =>
    status.blockers.length > 0 ? Number(status.checkpoint_ts) : 0;
  return (
    getRank(first) - getRank(second) ||
    getBlockedTs(first) - getBlockedTs(second) ||
    first.status.name.localeCompare(second.status.name)
  );
}
