// Renders key ranges, and a task's key space by lag. Hexadecimal keys sort as their bytes do.

import { createElement, renderNote, renderTable } from "./dom.js";
import { formatRange, formatSeconds } from "./format.js";

/** With the default flush interval, a range is stalled after 5 s and critical after 30 s. */
const CRITICAL_MARGIN_SECONDS = 25;

/** Returns the parts of `range` within `taskRanges`. An empty end key is unbounded. */
export function clipRange(range, taskRanges) {
  return taskRanges
    .map(({ start_key, end_key }) => ({
      start_key: [start_key, range.start_key].sort()[1],
      end_key: [end_key, range.end_key].filter(Boolean).sort()[0] ?? "",
    }))
    .filter(({ start_key, end_key }) => !end_key || start_key < end_key);
}

export function renderRanges(ranges) {
  return createElement(
    "span",
    { class: "ranges" },
    ranges.map((range) => createElement("span", { class: "key" }, formatRange(range))),
  );
}

/** Merges adjacent slices of one level, and keeps their largest lag. */
function mergeSlices(slices) {
  const runs = [];
  for (const { range, level, lag_seconds } of slices) {
    if (runs.at(-1)?.level !== level) runs.push({ range: { ...range }, level, lag_seconds });
    const run = runs.at(-1);
    run.range.end_key = range.end_key;
    if (lag_seconds > run.lag_seconds) run.lag_seconds = lag_seconds;
  }
  return runs;
}

export function renderKeySpace({ status, key_space, stall_lag_seconds }) {
  if (key_space.length === 0) return renderNote("The owner did not answer.");
  const criticalLagSeconds = stall_lag_seconds + CRITICAL_MARGIN_SECONDS;
  const classifyLag = (lagSeconds) => {
    if (lagSeconds === null) return "unknown";
    if (lagSeconds > criticalLagSeconds) return "critical";
    return lagSeconds > stall_lag_seconds ? "warning" : "normal";
  };
  const formatLag = (lagSeconds) => (lagSeconds === null ? "unknown" : formatSeconds(lagSeconds));
  const slices = key_space.map((slice) => ({ ...slice, level: classifyLag(slice.lag_seconds) }));
  const renderSlice = ({ range, level, lag_seconds }) =>
    createElement("span", {
      class: level,
      title: `${clipRange(range, status.ranges).map(formatRange).join(", ")}: ${formatLag(lag_seconds)}`,
    });
  const legend = {
    normal: `up to ${formatSeconds(stall_lag_seconds)}`,
    warning: `up to ${formatSeconds(criticalLagSeconds)}`,
    critical: `over ${formatSeconds(criticalLagSeconds)}`,
    unknown: "not reported to this owner",
  };
  const renderLegend = (entries) =>
    createElement(
      "div",
      { class: "legend note" },
      entries.map(([level, text]) => createElement("span", { class: level }, text)),
    );
  const rows = mergeSlices(slices).map(({ range, level, lag_seconds }) => ({
    key: range.start_key,
    cells: [
      renderRanges(clipRange(range, status.ranges)),
      renderLegend([[level, formatLag(lag_seconds)]]),
    ],
  }));
  return [
    createElement(
      "div",
      { class: "strip", role: "img", "aria-label": "Lag by key range" },
      slices.map(renderSlice),
    ),
    renderLegend(Object.entries(legend)),
    createElement(
      "details",
      {},
      createElement("summary", { class: "note" }, "Range bounds"),
      renderTable(["Range", "Largest lag"], rows),
    ),
  ];
}
