// The columns of the page's tables.
import { createElement } from "./dom.js";
import { formatBytes, formatDuration, formatInteger, formatLatency, formatTime, getUnixMS } from "./format.js";
import { Table } from "./table.js";
/** @import { ClusterNode, Hold, HotKey, Range } from "../status.js" */
/** @import { Column } from "./table.js" */

/** @param {ClusterNode} node */
function renderState({ state, is_live: isLive, maintenance_ttl_ms: maintenanceTTLMS, health, slow_cause: slowCause }) {
  if (maintenanceTTLMS > 0) {
    return createElement("span", "badge warning", `${state}, maintenance`);
  }
  if (health === "slow" || health === "recovering") {
    return createElement("span", "badge warning", health === "slow" ? `${state}, slow (${slowCause})` : `${state}, ${health}`);
  }
  const color = state === "up" ? "good" : isLive || state === "replaced" ? "warning" : "bad";
  return createElement("span", `badge ${color}`, state === "draining" && !isLive ? "draining, down" : state);
}

/**
 * Returns a column of escaped keys or names. A long one is truncated, and complete in the tooltip.
 * @template Row
 * @param {string} title
 * @param {(row: Row) => string} getValue
 * @returns {Column<Row>}
 */
function defineKeyColumn(title, getValue) {
  const renderCell = (/** @type {Row} */ row) => {
    const text = getValue(row);
    if (text === "") return createElement("span", "note", "unbounded");
    return Object.assign(createElement("code", "", text), { title: text });
  };
  return { title, getValue, renderCell };
}

/** @type {Column<ClusterNode>[]} */
const nodeColumns = [
  { title: "ID", getValue: (node) => node.node_id },
  { title: "Address", getValue: (node) => node.address },
  { title: "Zone", getValue: (node) => node.zone || "–" },
  { title: "State", getValue: (node) => node.state, renderCell: renderState },
  defineKeyColumn("Version", (/** @type {ClusterNode} */ node) => node.version || "–"),
];

/** @type {Table<ClusterNode>} */
export const storeTable = new Table("stores", "No store matches.", [
  ...nodeColumns,
  { title: "Replicas", getValue: (store) => store.replica_count, formatNumber: formatInteger, hasBar: true },
  { title: "Leaders", getValue: (store) => store.leader_count, formatNumber: formatInteger, hasBar: true },
  { title: "Reads/s", getValue: (store) => store.reads_per_second, formatNumber: formatInteger },
  { title: "Commits/s", getValue: (store) => store.commits_per_second, formatNumber: formatInteger },
  { title: "Read p99", getValue: (store) => store.read_p99_ms, formatNumber: formatLatency },
  { title: "Commit p99", getValue: (store) => store.commit_p99_ms, formatNumber: formatLatency },
  { title: "Locks", getValue: (store) => store.lock_count, formatNumber: formatInteger },
  { title: "Data on disk", getValue: (store) => store.used_bytes, formatNumber: formatReportedBytes },
  { title: "Disk free", getValue: (store) => store.available_bytes, formatNumber: formatReportedBytes },
]);

/** @param {number} byteCount 0 for a store that has not reported. */
function formatReportedBytes(byteCount) {
  return byteCount > 0 ? formatBytes(byteCount) : "–";
}

/** @type {Table<ClusterNode & {role: string}>} */
export const metaTable = new Table("meta-members", "No members.", [
  ...nodeColumns,
  { title: "Role", getValue: (/** @type {ClusterNode & {role: string}} */ member) => member.role },
]);

/** @type {Table<HotKey>} */
export const hotKeyTable = new Table("hot-keys", "No key has a high write rate.", [
  defineKeyColumn("Key", (/** @type {HotKey} */ hotKey) => hotKey.key),
  { title: "Writes/s", getValue: (hotKey) => hotKey.writes_per_second, formatNumber: formatInteger, hasBar: true },
]);

/** @type {Table<Range>} */
export const hotRangeTable = new Table("hot-ranges", "No range has load.", [
  defineKeyColumn("Start", (/** @type {Range} */ range) => range.start_key),
  defineKeyColumn("End", (range) => range.end_key),
  { title: "Leader", getValue: (range) => (range.leader_node_id ? `store ${range.leader_node_id}` : "–") },
  { title: "Size", getValue: (range) => range.size_bytes, formatNumber: formatBytes },
  { title: "Load", getValue: (range) => range.load, formatNumber: formatInteger, hasBar: true },
]);

/** @type {Table<Hold>} */
export const holdTable = new Table("holds", "No holds.", [
  defineKeyColumn("Hold", (/** @type {Hold} */ hold) => hold.name),
  { title: "Timestamp", getValue: (hold) => getUnixMS(hold.timestamp), formatNumber: formatTime },
  { title: "Expires in", getValue: (hold) => hold.remaining_ttl_ms, formatNumber: formatDuration },
]);
