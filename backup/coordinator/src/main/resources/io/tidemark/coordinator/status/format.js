// Formats keys, times and durations.

const LOGICAL_BITS = 18n;

/** Returns printable ASCII, with every other byte escaped as \xNN. */
function formatKey(hex) {
  return hex.replace(/../g, (digits) => {
    const character = String.fromCharCode(parseInt(digits, 16));
    return /[ -~]/.test(character) && character !== "\\" ? character : `\\x${digits}`;
  });
}

export function formatRange({ start_key, end_key }) {
  return start_key || end_key ? `${formatKey(start_key)}..${formatKey(end_key)}` : "all keys";
}

/** Returns the RFC 3339 time, rounded down to a millisecond. */
export function formatTimestamp(timestamp) {
  return new Date(Number(BigInt(timestamp) >> LOGICAL_BITS)).toISOString();
}

/**
 * Returns both bounds in a form that `--to` accepts: RFC 3339 times rounded inward, or decimal
 * timestamps if the window contains no whole millisecond.
 */
export function formatWindow(earliestTs, checkpointTs) {
  const roundedTs = (((BigInt(earliestTs) - 1n) >> LOGICAL_BITS) + 1n) << LOGICAL_BITS;
  return roundedTs <= BigInt(checkpointTs)
    ? [roundedTs, checkpointTs].map(formatTimestamp)
    : [earliestTs, checkpointTs];
}

export function formatTimeOfDay(unixMillis) {
  return `${new Date(unixMillis).toISOString().slice(11, 19)} UTC`;
}

export function formatSeconds(seconds) {
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}
