// Polls status.json, and shows its tasks, its age and the sources that do not answer.

import { createElement, renderNote, renderSection, renderTable, updateChildren } from "./dom.js";
import { formatSeconds, formatTimeOfDay } from "./format.js";
import { compareTasks } from "./health.js";
import { renderOverview, renderTask } from "./task.js";

const REFRESH_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 5000;
const AGE_INTERVAL_MILLIS = 500;

/** The last status.json, and the `performance.now()` of its arrival. */
let latest = null;

function listErrors({ metadata_error, tasks }) {
  const unreadableTasks = tasks.filter((task) => task.storage_error);
  return [
    metadata_error &&
      `The metadata servers (ZooKeeper) are unreachable from this coordinator: ${metadata_error}. ` +
        "No checkpoint advances without their quorum. Check that a majority of them run.",
    ...[...Map.groupBy(unreadableTasks, (task) => task.status.storage_url)].map(
      ([url, group]) =>
        `Backup storage ${url} is unreadable from this coordinator for ${group.length} of ` +
        `${tasks.length} tasks: ${group[0].storage_error}`,
    ),
  ].filter(Boolean);
}

function renderTasks({ metadata_error, tasks }, isStale) {
  if (tasks.length === 0) {
    return renderNote(metadata_error ? "The tasks are unknown." : "There are no tasks.");
  }
  const sortedTasks = tasks.toSorted(compareTasks);
  return [
    renderOverview(sortedTasks, isStale),
    sortedTasks.map((task) => renderTask(task, isStale)),
  ];
}

function renderStandby({ state, task, storage_url, lag_seconds, delay_seconds, blockers }) {
  const cells = [task, storage_url, state, formatSeconds(lag_seconds), formatSeconds(delay_seconds)];
  return renderSection("Standby", [
    renderTable(["Task", "Storage", "State", "Lag", "Delay"], [{ key: task, cells }]),
    blockers.map(({ reason, detail }) => renderNote(`${reason}: ${detail}`)),
  ]);
}

function updateSampleAge() {
  if (!latest) return;
  const { coordinator, sample_unix_millis, sample_age_seconds } = latest.page;
  const ageSeconds = sample_age_seconds + (performance.now() - latest.arrivalMillis) / 1000;
  updateChildren(
    document.getElementById("source"),
    `${coordinator} · sampled ${formatSeconds(ageSeconds)} ago, at ${formatTimeOfDay(sample_unix_millis)}`,
  );
}

/** Updates `latest`. Returns an error message if it cannot, or else null. */
async function fetchPage() {
  try {
    const response = await fetch("status.json", {
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    latest = { page: await response.json(), arrivalMillis: performance.now() };
    return null;
  } catch (failure) {
    return `This coordinator does not answer (${failure.message}). The data below is out of date. Open another coordinator's page.`;
  }
}

async function refreshPage() {
  const fetchError = await fetchPage();
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
  const isStale = fetchError !== null;
  const errors = isStale ? [fetchError] : listErrors(latest.page);
  updateChildren(
    document.getElementById("errors"),
    errors.map((error) => createElement("p", {}, error)),
  );
  const taskList = document.getElementById("tasks");
  taskList.classList.toggle("stale", isStale);
  const standby = latest?.page.standby;
  updateChildren(taskList, [
    standby && renderStandby(standby),
    latest && renderTasks(latest.page, isStale),
  ]);
  updateSampleAge();
}

refreshPage();
setInterval(updateSampleAge, AGE_INTERVAL_MILLIS);
