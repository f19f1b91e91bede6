// Text forms of numbers, sizes, durations and timestamps.

const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} value */
export const formatInteger = (value) => integerFormat.format(value);

/** @param {number} value */
export const formatCompact = (value) => compactFormat.format(value);

/** @param {number} milliseconds */
export const formatLatency = (milliseconds) => (milliseconds > 0 ? `${milliseconds.toFixed(1)} ms` : "–");

/** @param {number} unixMS */
export const formatTime = (unixMS) => `${new Date(unixMS).toISOString().slice(0, 19).replace("T", " ")} UTC`;

/**
 * Returns the Unix milliseconds of a timestamp.
 * @param {string} timestamp
 */
export const getUnixMS = (timestamp) => Number(BigInt(timestamp) >> 18n);

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), units.length - 1);
  const value = byteCount / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 10 ? 1 : 0)} ${units[exponent]}`;
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  const seconds = Math.max(milliseconds, 0) / 1000;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 2 * 3600) return `${Math.round(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} days`;
}
