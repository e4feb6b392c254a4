// Renders the overview of all tasks, and the card of each.

import { createElement, renderNote, renderSection, renderTable } from "./dom.js";
import { formatSeconds, formatTimeOfDay, formatTimestamp, formatWindow } from "./format.js";
import { NEXT_STEPS, classifyTask } from "./health.js";
import { clipRange, renderKeySpace, renderRanges } from "./key-space.js";

const GRID_FRACTIONS = [0, 0.25, 0.5, 0.75, 1];

function renderBadge(task, isStale) {
  const { condition, level } = classifyTask(task);
  return createElement(
    "span",
    { class: `badge ${level}` },
    isStale ? `was ${condition}` : condition,
  );
}

function formatTaskLag({ checkpoint_ts, lag_seconds }) {
  return checkpoint_ts ? formatSeconds(lag_seconds) : "unknown";
}

function renderTime(text) {
  return createElement("time", { class: "copyable" }, text);
}

function renderWindow({ status: { checkpoint_ts }, earliest_ts, storage_error }) {
  if (!checkpoint_ts) return storage_error ? "unknown: storage is unreadable" : "none";
  const [start, end] = earliest_ts
    ? formatWindow(earliest_ts, checkpoint_ts)
    : [null, formatTimestamp(checkpoint_ts)];
  return [
    createElement("span", {}, start ? renderTime(start) : "unknown"),
    " to ",
    renderTime(end),
  ];
}

function formatOwner({ owner, owner_epoch, blockers }) {
  if (!owner) return "none";
  const isUnconfirmed = blockers.some(({ reason }) => reason === "no_owner");
  return `${isUnconfirmed ? "was " : ""}${owner}, epoch ${owner_epoch}`;
}

function renderSummary(task) {
  const { status } = task;
  const { snapshot, backlog } = status;
  const fields = {
    Lag: formatTaskLag(status),
    "Restorable window": renderWindow(task),
    "Verified up to": status.verified_ts && renderTime(formatTimestamp(status.verified_ts)),
    Damage: status.damage,
    Warnings: status.warnings?.join("; "),
    Owner: formatOwner(status),
    "Flush interval": status.flush_interval,
    "Base snapshot":
      snapshot && `${snapshot.completed_region_count} of ${snapshot.region_count} regions`,
    "Backlog limit in":
      backlog?.seconds_until_limit != null && formatSeconds(backlog.seconds_until_limit),
    Ranges: renderRanges(status.ranges),
  };
  const renderField = ([name, value]) =>
    value &&
    createElement(
      "div",
      { "data-key": name },
      createElement("dt", {}, name),
      createElement("dd", {}, value),
    );
  return createElement("dl", {}, Object.entries(fields).map(renderField));
}

function renderLagChart(history) {
  if (history.length < 2) return renderNote("No checkpoint has been sampled yet.");
  const firstMillis = history[0].unix_millis;
  const lastMillis = history.at(-1).unix_millis;
  const maxLag = 4 * Math.ceil(Math.max(1, ...history.map((point) => point.lag_seconds)) / 4);
  const points = history.map(({ unix_millis, lag_seconds }) => [
    (unix_millis - firstMillis) / (lastMillis - firstMillis),
    1 - lag_seconds / maxLag,
  ]);
  const renderAxis = (className, labels) =>
    createElement(
      "div",
      { class: className },
      labels.map((label) => createElement("span", {}, label)),
    );
  return createElement(
    "div",
    { class: "chart note" },
    renderAxis(
      "lag-axis",
      GRID_FRACTIONS.map((fraction) => formatSeconds(fraction * maxLag)),
    ),
    createElement(
      "svg",
      {
        viewBox: "0 0 1 1",
        preserveAspectRatio: "none",
        role: "img",
        "aria-label": "Checkpoint lag over time",
      },
      GRID_FRACTIONS.map((y) => createElement("line", { x1: 0, x2: 1, y1: y, y2: y })),
      createElement("polyline", { points: points.join(" ") }),
    ),
    renderAxis("time-axis", [firstMillis, lastMillis].map(formatTimeOfDay)),
  );
}

/** Renders blockers that have the same reason, node and detail. */
function renderCause(blockers, taskRanges) {
  const { reason, node, detail } = blockers[0];
  return createElement(
    "div",
    { class: "blocker", "data-key": `${reason} ${node}` },
    createElement("strong", {}, reason, node && ` on ${node}`),
    renderRanges(blockers.flatMap((blocker) => clipRange(blocker, taskRanges))),
    createElement("p", { class: "note copyable" }, detail),
  );
}

function renderNextStep(reason, taskName) {
  const parts = (NEXT_STEPS[reason] ?? "").split("`").map((part, index) =>
    index % 2 === 0
      ? part
      : createElement(
          "code",
          {},
          part.replace("NAME", () => taskName),
        ),
  );
  return createElement(
    "p",
    { class: "next-step", "data-key": reason },
    createElement("strong", {}, "Next step: "),
    parts,
    ` See docs/runbook.md#${reason}.`,
  );
}

function groupByReason(blockers) {
  return [...Map.groupBy(blockers, ({ reason }) => reason)];
}

function renderBlockers({ name, blockers, ranges }) {
  return groupByReason(blockers).map(([reason, group]) => {
    const causes = Map.groupBy(group, ({ node, detail }) => JSON.stringify([node, detail]));
    return [
      [...causes.values()].map((cause) => renderCause(cause, ranges)),
      renderNextStep(reason, name),
    ];
  });
}

function summarizeBlockers(blockers) {
  return groupByReason(blockers)
    .map(([reason, group]) => {
      const nodes = [...new Set(group.map(({ node }) => node).filter(Boolean))];
      return nodes.length > 0 ? `${reason} on ${nodes.sort().join(", ")}` : reason;
    })
    .join("; ");
}

/** A task with several destinations has a row and a card for each. */
function formatTitle({ status, newest }) {
  if (newest === null) return status.name;
  return `${status.name} in ${status.storage_url}${newest ? " (newest)" : ""}`;
}

export function renderOverview(tasks, isStale) {
  const rows = tasks.map((task) => ({
    key: task.status.incarnation,
    cells: [
      createElement("a", { href: `#${task.status.incarnation}` }, formatTitle(task)),
      renderBadge(task, isStale),
      formatTaskLag(task.status),
      summarizeBlockers(task.status.blockers),
    ],
  }));
  return createElement(
    "nav",
    { id: "overview", "aria-label": "Tasks, worst first" },
    renderTable(["Task", "State", "Lag", "Blocked by"], rows),
  );
}

export function renderTask(task, isStale) {
  const { status } = task;
  const nodeRows = status.slowest_nodes.map(({ node, lag_seconds }) => ({
    key: node,
    cells: [node, formatSeconds(lag_seconds)],
  }));
  return createElement(
    "article",
    { id: status.incarnation, "data-key": status.incarnation, "aria-label": status.name },
    createElement(
      "header",
      {},
      createElement("h2", {}, formatTitle(task)),
      renderBadge(task, isStale),
      renderNote(`${status.storage_url} · incarnation ${status.incarnation}`),
    ),
    renderSummary(task),
    status.blockers.length > 0 && renderSection("Blocked by", renderBlockers(status)),
    createElement(
      "div",
      { class: "columns" },
      renderSection("Lag of the stored checkpoint", renderLagChart(task.lag_history)),
      nodeRows.length > 0 &&
        createElement("section", {}, renderTable(["Slowest nodes", "Lag"], nodeRows)),
    ),
    renderSection("Key space by lag", renderKeySpace(task)),
  );
}
