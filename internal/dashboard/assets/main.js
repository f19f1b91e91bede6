// Polls /api/status and renders the page. The samples of the live charts exist only in this tab.
import { renderChart } from "./chart.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatBytes, formatDuration, formatInteger, formatTime, getUnixMS } from "./format.js";
import { pollHistory } from "./history.js";
import { holdTable, hotKeyTable, hotRangeTable, metaTable, storeTable } from "./tables.js";
/** @import { ClusterNode, Report, Status } from "../status.js" */
/** @typedef {Record<"timeMS" | "reads" | "commits" | "readP99" | "commitP99" | "locks", number>} Sample */

const pollIntervalMS = 1000;
const requestTimeoutMS = 8000;
const historyMS = 10 * 60_000;

const storeFilter = /** @type {HTMLInputElement} */ (getElement("store-filter"));
/** @type {Sample[]} */
let samples = [];
/** @type {ClusterNode[]} */
let stores = [];
/** @type {ClusterNode[]} */
let metaMembers = [];
let isPaused = false;

/**
 * @param {ClusterNode[]} nodes
 * @param {(node: ClusterNode) => number} getValue
 */
const sumValues = (nodes, getValue) => nodes.reduce((sum, node) => sum + getValue(node), 0);

/** @param {ClusterNode[]} nodes */
const countLiveNodes = (nodes) => nodes.filter((node) => node.is_live).length;

/**
 * @param {Status} status
 * @param {number} timeMS
 */
function recordSample(status, timeMS) {
  const sample = {
    timeMS,
    reads: sumValues(status.stores, (store) => store.reads_per_second),
    commits: sumValues(status.stores, (store) => store.commits_per_second),
    readP99: Math.max(0, ...status.stores.map((store) => store.read_p99_ms)),
    commitP99: Math.max(0, ...status.stores.map((store) => store.commit_p99_ms)),
    locks: status.lock_count,
  };
  samples = [...samples.filter((old) => old.timeMS < timeMS && old.timeMS >= timeMS - historyMS), sample];
  return sample;
}

/**
 * The badge and the title stay current while the page is paused.
 * @param {string} label
 * @param {string} color
 * @param {(Node | string)[]} problems
 */
function renderHealth(label, color, problems) {
  Object.assign(getElement("health"), { textContent: label, className: `badge ${color}` });
  document.title = `perkv: ${label}`;
  if (isPaused) return;
  const list = Object.assign(getElement("problems"), { className: color, hidden: problems.length === 0 });
  updateChildren(list, problems.map((problem) => createElement("li", "", problem)));
}

/**
 * @param {string} title
 * @param {string} value
 * @param {string} detail
 * @param {string} color
 */
function createFigure(title, value, detail, color = "") {
  return createElement("div", "figure",
    createElement("small", "", title), createElement("strong", color, value), createElement("small", "", detail));
}

/**
 * @param {Status} status
 * @param {Sample} sample
 */
function renderFigures(status, sample) {
  const liveStoreCount = countLiveNodes(status.stores);
  const { unavailable_range_count: unavailableCount, under_replicated_range_count: underReplicatedCount } = status;
  const usedBytes = sumValues(status.stores, (store) => store.used_bytes);
  const safePointAge = status.gc_safe_point !== "0" ? formatDuration(sample.timeMS - getUnixMS(status.gc_safe_point)) : "";
  updateChildren(getElement("figures"), [
    createFigure("Stores up", `${formatInteger(liveStoreCount)} / ${formatInteger(status.stores.length)}`,
      `${countLiveNodes(status.meta_members)} / ${status.meta_members.length} meta members`,
      liveStoreCount < status.stores.length ? "warning" : ""),
    createFigure("Ranges", formatInteger(status.range_count),
      unavailableCount ? `${formatInteger(unavailableCount)} unavailable`
        : `${formatInteger(underReplicatedCount)} under-replicated`,
      unavailableCount ? "bad" : underReplicatedCount ? "warning" : ""),
    createFigure("Reads", formatInteger(sample.reads), "per second"),
    createFigure("Commits", formatInteger(sample.commits), "per second"),
    createFigure("Data on disk", formatBytes(usedBytes), `${status.settings.replica_count} replicas of each range`),
    createFigure("GC safe point", safePointAge ? `${safePointAge} ago` : "None yet",
      `retention ${formatDuration(status.settings.gc_retention_ms)}`),
  ]);
}

/** @param {Status} status */
function renderUpgrade({ upgrade }) {
  const lines = [`Cluster version ${upgrade.cluster_version}, ${upgrade.summary}`,
    ...upgrade.inactive_safety_fixes.map((fix) => `Takes effect at finalization: ${fix}`)];
  const list = Object.assign(getElement("upgrade"), { hidden: upgrade.is_finalized });
  updateChildren(list, lines.map((line) => createElement("li", "", line)));
}

function renderCharts() {
  renderChart(getElement("throughput-chart"), samples, { reads: "Reads", commits: "Commits" });
  renderChart(getElement("latency-chart"), samples, { readP99: "Read", commitP99: "Commit" });
  renderChart(getElement("lock-chart"), samples, { locks: "Locks" });
}

/** Lists the stores that match the filter, those that are not up first. */
function renderStores() {
  const query = storeFilter.value.trim().toLowerCase();
  const matches = stores.filter((store) =>
    [String(store.node_id), store.address, store.zone, store.state, store.health].some((text) => text.toLowerCase().includes(query)));
  matches.sort((a, b) => Number(a.state === "up") - Number(b.state === "up") ||
    Number(b.health === "slow") - Number(a.health === "slow") || a.node_id - b.node_id);
  storeTable.setRows(matches);
}

/**
 * Returns what keeps the GC safe point from advancing.
 * @param {Status} status
 * @param {number} timeMS
 * @returns {(Node | string)[]}
 */
function describeGCLimit(status, timeMS) {
  const oldestHold = status.holds[0];
  if (BigInt(status.gc_safe_point) < BigInt(status.read_safe_point)) {
    return ["It advances once every older lock is settled."];
  }
  if (oldestHold && getUnixMS(oldestHold.timestamp) < timeMS - status.settings.gc_retention_ms) {
    return ["It is limited by the hold ", createElement("code", "", oldestHold.name), "."];
  }
  return [`It is limited by the retention of ${formatDuration(status.settings.gc_retention_ms)}.`];
}

/**
 * @param {Status} status
 * @param {Sample} sample
 */
function renderStatus(status, sample) {
  if (status.unavailable_range_count > 0) renderHealth("Ranges unavailable", "bad", status.problems);
  else if (status.problems.length > 0) renderHealth("Degraded", "warning", status.problems);
  else renderHealth("Healthy", "good", []);
  if (isPaused) return;
  Object.assign(getElement("content"), { hidden: false, className: "" });
  updateChildren(getElement("cluster"), [new Text(`Cluster ${status.cluster_id}`)]);
  getElement("update-time").textContent = `Updated ${formatTime(sample.timeMS)}`;
  renderUpgrade(status);
  renderFigures(status, sample);
  renderCharts();
  stores = status.stores;
  renderStores();
  hotKeyTable.setRows(status.hottest_keys);
  hotRangeTable.setRows(status.hottest_ranges);
  metaTable.setRows(status.meta_members.map((member) => {
    const isLeader = member.address === status.oracle_leader_address && member.is_live;
    return { ...member, role: isLeader ? "leader and oracle" : member.is_live ? "follower" : "–" };
  }));
  holdTable.setRows(status.holds);
  const safePoint = status.gc_safe_point !== "0" ? formatTime(getUnixMS(status.gc_safe_point)) : "not set yet";
  updateChildren(getElement("gc-summary"),
    [createElement("span", "", `The safe point is ${safePoint}. `, ...describeGCLimit(status, sample.timeMS))]);
}

/** @param {Report} report */
function renderFailure({ error = "the response has no status", has_no_leader: hasNoLeader }) {
  const links = metaMembers.filter((member) => member.http_address && member.http_address !== location.host)
    .flatMap(({ http_address: address }) =>
      [" ", Object.assign(createElement("a", "", address), { href: `${location.protocol}//${address}/` })]);
  const otherMembers = links.length > 0 ? [createElement("span", "", "The other meta members:", ...links)] : [];
  if (hasNoLeader) {
    renderHealth("No meta leader", "bad", [
      "This member reaches no meta leader. Unless it alone is cut off, the cluster is down and no transaction can " +
        "start: restart the meta members that are down, with their data directories.",
      ...otherMembers, `Cause: ${error}`]);
  } else {
    renderHealth("No status", "bad", [error, ...otherMembers]);
  }
  getElement("content").className = "stale";
}

/** @returns {Promise<Report>} */
async function fetchReport() {
  try {
    const response = await fetch("api/status", { signal: AbortSignal.timeout(requestTimeoutMS) });
    return await response.json();
  } catch (error) {
    return { time_ms: 0, error: `${location.host} does not answer (${error}): open another meta member's dashboard` };
  }
}

async function pollStatus() {
  const report = await fetchReport();
  setTimeout(pollStatus, pollIntervalMS);
  if (report.status) {
    metaMembers = report.status.meta_members;
    renderStatus(report.status, recordSample(report.status, report.time_ms));
  } else {
    renderFailure(report);
  }
}

storeFilter.addEventListener("input", renderStores);
addEventListener("resize", renderCharts);
getElement("pause").addEventListener("click", () => {
  isPaused = !isPaused;
  getElement("pause").textContent = isPaused ? "Resume" : "Pause";
});
await Promise.all([pollStatus(), pollHistory(() => isPaused)]);
