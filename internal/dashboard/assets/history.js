// Polls /api/history and renders what the servers have kept: events, charts and the load of each client.
import { renderChart } from "./chart.js";
import { createElement, getElement } from "./dom.js";
import { formatInteger, formatLatency } from "./format.js";
import { Table } from "./table.js";
/** @import { ClientLoad, ClusterEvent, History, HistoryReport } from "../status.js" */

const pollIntervalMS = 5000;
const requestTimeoutMS = 8000;

const periodSelector = /** @type {HTMLSelectElement} */ (getElement("history-period"));
const eventFilter = /** @type {HTMLInputElement} */ (getElement("event-filter"));
/** @type {History | undefined} */
let history;

/** @param {ClusterEvent} event */
function renderKind({ kind }) {
  const isFailure = kind === "unavailable" || kind === "outage";
  return createElement("span", `badge ${isFailure ? "bad" : kind === "slow_call" ? "primary" : "warning"}`, kind);
}

/** @param {string} time In RFC 3339. */
const formatEventTime = (time) => new Date(time).toISOString().slice(0, 23).replace("T", " ");

/** @type {Table<ClusterEvent>} */
const eventTable = new Table("events", "No election, outage, stall or slow call.", [
  { title: "Time (UTC)", getValue: (event) => formatEventTime(event.time) },
  { title: "Kind", getValue: (event) => event.kind, renderCell: renderKind },
  { title: "Node", getValue: (event) => (event.address ? `${event.node_id} (${event.address})` : "–") },
  { title: "Count", getValue: (event) => event.count, formatNumber: formatInteger },
  { title: "Longest", getValue: (event) => event.duration_ms, formatNumber: (ms) => (ms > 0 ? `${formatInteger(ms)} ms` : "–") },
  { title: "Detail", getValue: (event) => event.summary },
]);

/** @type {Table<ClientLoad>} */
const clientTable = new Table("clients", "No client has reported calls.", [
  { title: "Name", getValue: (client) => client.name, renderCell: (client) => createElement("code", "", client.name) },
  { title: "Reads", getValue: (client) => client.read_count, formatNumber: formatInteger, hasBar: true },
  { title: "Writes", getValue: (client) => client.write_count, formatNumber: formatInteger, hasBar: true },
  { title: "Bulk calls", getValue: (client) => client.bulk_count, formatNumber: formatInteger },
  { title: "Errors", getValue: (client) => client.error_count, formatNumber: formatInteger },
  { title: "Read p99", getValue: (client) => client.read_p99_ms, formatNumber: formatLatency },
  { title: "Write p99", getValue: (client) => client.write_p99_ms, formatNumber: formatLatency },
]);

/** Lists the events that match every word of the filter, the latest first. */
function renderEvents() {
  const words = eventFilter.value.toLowerCase().split(/\s+/);
  const isMatch = (/** @type {ClusterEvent} */ event) =>
    words.every((word) => `${formatEventTime(event.time)} ${event.kind} ${event.address}`.toLowerCase().includes(word));
  eventTable.setRows((history?.events ?? []).filter(isMatch).reverse());
}

function renderCharts() {
  if (!history) return;
  const samples = history.samples.map((sample) => ({ ...sample, timeMS: sample.time_ms }));
  const options = {
    maxGapMS: 2.5 * history.sample_interval_ms,
    markTimesMS: history.events.filter((event) => event.kind !== "slow_call").map((event) => Date.parse(event.time)),
  };
  renderChart(getElement("history-throughput"), samples, { reads_per_second: "Reads", commits_per_second: "Commits" }, options);
  renderChart(getElement("history-client-latency"), samples, { client_read_p99_ms: "Read", client_write_p99_ms: "Write" }, options);
  renderChart(getElement("history-store-latency"), samples, { read_p99_ms: "Read", commit_p99_ms: "Commit" }, options);
}

/**
 * @param {string} period
 * @returns {Promise<HistoryReport>}
 */
async function fetchReport(period) {
  try {
    const response = await fetch(`api/history/${period}`, { signal: AbortSignal.timeout(requestTimeoutMS) });
    return await response.json();
  } catch (error) {
    return { error: `${location.host} does not answer (${error})` };
  }
}

async function updateHistory() {
  const period = periodSelector.value;
  const report = await fetchReport(period);
  if (period !== periodSelector.value) return; // A later call renders the new period.
  const omittedCount = report.history?.omitted_event_count;
  getElement("history-note").textContent =
    report.error ?? (omittedCount ? `${formatInteger(omittedCount)} less important events are omitted.` : "");
  if (!report.history) return;
  history = report.history;
  renderEvents();
  clientTable.setRows(history.clients);
  renderCharts();
}

/** @param {() => boolean} isPaused */
export async function pollHistory(isPaused) {
  if (!isPaused()) await updateHistory();
  setTimeout(pollHistory, pollIntervalMS, isPaused);
}

eventFilter.addEventListener("input", renderEvents);
periodSelector.addEventListener("change", updateHistory);
addEventListener("resize", renderCharts);
