// Renders status.json. All data enters the page as text nodes or attribute values, never as markup.

const REFRESH_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 10000;
const LOGICAL_BITS = 18n;
const WARNING_LAG_SECONDS = 5;
const CRITICAL_LAG_SECONDS = 30;
const CHART = { width: 840, height: 170, left: 52, right: 4, top: 8, bottom: 22 };
const SVG_TAGS = new Set(["svg", "line", "polyline", "text"]);

function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat(Infinity).filter(Boolean));
  return element;
}

/** Returns printable ASCII, with every other byte escaped as \xNN. */
function formatKey(hex) {
  return hex.replace(/../g, (digits) => {
    const character = String.fromCharCode(parseInt(digits, 16));
    return /[ -~]/.test(character) && character !== "\\" ? character : `\\x${digits}`;
  });
}

function formatRange({ start_key, end_key }) {
  return start_key || end_key ? `${formatKey(start_key)}..${formatKey(end_key)}` : "all keys";
}

function formatTimestamp(timestamp) {
  const time = new Date(Number(BigInt(timestamp) >> LOGICAL_BITS));
  return time.toISOString().slice(0, 19).replace("T", " ");
}

function formatTimeOfDay(unixMillis) {
  return `${new Date(unixMillis).toISOString().slice(11, 19)} UTC`;
}

function formatSeconds(seconds) {
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

function classifyLag(lagSeconds) {
  if (lagSeconds === null) return "unknown";
  if (lagSeconds > CRITICAL_LAG_SECONDS) return "critical";
  return lagSeconds > WARNING_LAG_SECONDS ? "warning" : "normal";
}

function renderNote(text) {
  return createElement("p", { class: "note" }, text);
}

function renderSection(title, content) {
  return createElement("section", {}, createElement("h3", {}, title), content);
}

function renderTable(headers, rows) {
  const renderRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  return createElement(
    "table",
    {},
    renderRow("th", headers),
    rows.map((row) => renderRow("td", row)),
  );
}

function renderBadge({ state, blockers, damage }) {
  if (damage) {
    return createElement("span", { class: "badge critical" }, "damaged");
  }
  const label = state === "running" && blockers.length > 0 ? "stalled" : state;
  const level = { running: "normal", stalled: "critical", failed: "critical" }[label] ?? "warning";
  return createElement("span", { class: `badge ${level}` }, label);
}

function renderSummary(status, earliestTs) {
  const { checkpoint_ts, owner, snapshot, backlog } = status;
  const earliest = earliestTs ? formatTimestamp(earliestTs) : "unknown";
  const absent = status.state === "running" ? "unknown" : "none";
  const fields = {
    Lag: checkpoint_ts && formatSeconds(status.lag_seconds),
    "Restorable window (UTC)": checkpoint_ts
      ? `${earliest} to ${formatTimestamp(checkpoint_ts)}`
      : absent,
    "Verified up to (UTC)": status.verified_ts && formatTimestamp(status.verified_ts),
    Damage: status.damage,
    Owner: owner ? `${owner}, epoch ${status.owner_epoch}` : "none",
    "Base snapshot":
      snapshot && `${snapshot.completed_region_count} of ${snapshot.region_count} regions`,
    "Backlog limit in":
      backlog?.seconds_until_limit != null && formatSeconds(backlog.seconds_until_limit),
  };
  const renderField = ([name, value]) =>
    value &&
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value));
  return createElement("dl", {}, Object.entries(fields).map(renderField));
}

function renderLagChart(history) {
  if (history.length < 2) return renderNote("No checkpoint has been sampled yet.");
  const { width, height, left, right, top, bottom } = CHART;
  const firstMillis = history[0].unix_millis;
  const lastMillis = history.at(-1).unix_millis;
  const maxLag = 4 * Math.ceil(Math.max(1, ...history.map((point) => point.lag_seconds)) / 4);
  const scaleX = (millis) =>
    left + ((width - left - right) * (millis - firstMillis)) / (lastMillis - firstMillis);
  const scaleY = (lag) => top + (height - top - bottom) * (1 - lag / maxLag);
  const renderLabel = (x, y, anchor, text) =>
    createElement("text", { x, y, "text-anchor": anchor }, text);
  const renderGridLine = (lag) => [
    createElement("line", { x1: left, x2: width - right, y1: scaleY(lag), y2: scaleY(lag) }),
    renderLabel(left - 6, scaleY(lag) + 4, "end", formatSeconds(lag)),
  ];
  const points = history.map(
    (point) => `${scaleX(point.unix_millis)},${scaleY(point.lag_seconds)}`,
  );
  return createElement(
    "svg",
    { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Checkpoint lag over time" },
    [0, 0.25, 0.5, 0.75, 1].map((fraction) => renderGridLine(fraction * maxLag)),
    renderLabel(left, height - 4, "start", formatTimeOfDay(firstMillis)),
    renderLabel(width - right, height - 4, "end", formatTimeOfDay(lastMillis)),
    createElement("polyline", { points: points.join(" ") }),
  );
}

function renderKeySpace(slices) {
  if (slices.length === 0) return renderNote("The owner did not answer.");
  const renderSlice = ({ range, lag_seconds }) =>
    createElement("span", {
      class: classifyLag(lag_seconds),
      title: `${formatRange(range)}: ${lag_seconds === null ? "unknown" : formatSeconds(lag_seconds)}`,
    });
  const legend = {
    normal: `up to ${WARNING_LAG_SECONDS} s`,
    warning: `up to ${CRITICAL_LAG_SECONDS} s`,
    critical: `over ${CRITICAL_LAG_SECONDS} s`,
    unknown: "not reported to this owner",
  };
  const renderLegendEntry = ([level, text]) => createElement("span", { class: level }, text);
  return [
    createElement(
      "div",
      { class: "strip", role: "img", "aria-label": "Lag by key range" },
      slices.map(renderSlice),
    ),
    createElement("div", { class: "legend note" }, Object.entries(legend).map(renderLegendEntry)),
  ];
}

/** Lists the ranges that share a cause under one heading. */
function renderBlockers(blockers) {
  const groups = Map.groupBy(blockers, ({ reason, node, detail }) =>
    JSON.stringify([reason, node, detail]),
  );
  return [...groups.values()].map((group) => {
    const { reason, node, detail } = group[0];
    return createElement(
      "div",
      { class: "blocker" },
      createElement("strong", {}, reason, node && ` on ${node}`),
      group.map((range) => createElement("span", { class: "key" }, formatRange(range))),
      renderNote(detail),
    );
  });
}

function renderTask({ status, earliest_ts, lag_history, key_space }) {
  const nodeRows = status.slowest_nodes.map(({ node, lag_seconds }) => [
    node,
    formatSeconds(lag_seconds),
  ]);
  return createElement(
    "article",
    {},
    createElement(
      "header",
      {},
      createElement("h2", {}, status.name),
      renderBadge(status),
      renderNote(`${status.storage_url} · incarnation ${status.incarnation}`),
    ),
    renderSummary(status, earliest_ts),
    createElement(
      "div",
      { class: "columns" },
      renderSection("Lag of the stored checkpoint", renderLagChart(lag_history)),
      createElement("section", {}, renderTable(["Slowest nodes", "Lag"], nodeRows)),
    ),
    renderSection("Key space by lag", renderKeySpace(key_space)),
    status.blockers.length > 0 && renderSection("Blocked by", renderBlockers(status.blockers)),
  );
}

async function refreshPage() {
  const [source, error, taskList] = ["source", "error", "tasks"].map((id) =>
    document.getElementById(id),
  );
  try {
    const response = await fetch("status.json", {
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    const { coordinator, tasks } = await response.json();
    taskList.replaceChildren(
      ...(tasks.length > 0 ? tasks.map(renderTask) : [renderNote("There are no tasks.")]),
    );
    source.textContent = `${coordinator} · updated ${formatTimeOfDay(Date.now())}`;
    error.hidden = true;
  } catch (failure) {
    error.textContent = `This coordinator does not answer (${failure.message}). The data below is out of date.`;
    error.hidden = false;
  }
  taskList.classList.toggle("stale", !error.hidden);
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

refreshPage();
