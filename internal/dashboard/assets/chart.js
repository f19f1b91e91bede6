// Line charts in SVG.
import { createElement } from "./dom.js";
import { formatCompact, formatDuration } from "./format.js";

const height = 150;
const margin = { top: 12, right: 6, bottom: 20, left: 38 };
const minWindowMS = 60_000;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {string[]} children
 */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * Returns the smallest round number that is at least value, and at least 2.
 * @param {number} value
 */
function findAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 2)));
  return magnitude * ([2, 4, 6, 8].find((factor) => factor * magnitude >= value) ?? 10);
}

/**
 * Draws one line for each entry of labels, which maps at most two fields of a sample to their legend.
 * @template {string} Field
 * @param {HTMLElement} container
 * @param {Record<NoInfer<Field> | "timeMS", number>[]} samples In time order.
 * @param {Record<Field, string>} labels
 * @param {{maxGapMS?: number, markTimesMS?: number[]}} options Samples that are further apart than maxGapMS are not connected.
 *   Each of markTimesMS gets a vertical line.
 */
export function renderChart(container, samples, labels, { maxGapMS = 5000, markTimesMS = [] } = {}) {
  const [first, last] = [samples[0], samples.at(-1)];
  if (!first || !last) return;
  const fields = /** @type {Field[]} */ (Object.keys(labels));
  const windowMS = Math.max(last.timeMS - first.timeMS, minWindowMS);
  const maximum = findAxisMaximum(Math.max(...samples.flatMap((sample) => fields.map((field) => sample[field]))));
  const right = container.clientWidth - margin.right;
  const getX = (/** @type {number} */ timeMS) => right - ((last.timeMS - timeMS) / windowMS) * (right - margin.left);
  const bottom = height - margin.bottom;
  const getY = (/** @type {number} */ value) => bottom - (value / maximum) * (bottom - margin.top);

  const chart = createShape("svg", { class: "chart", role: "img", "aria-label": Object.values(labels).join(", ") });
  for (const value of [0, maximum / 2, maximum]) {
    const y = getY(value);
    chart.append(
      createShape("line", { x1: margin.left, x2: right, y1: y, y2: y }),
      createShape("text", { x: margin.left - 6, y: y + 4, "text-anchor": "end" }, formatCompact(value)),
    );
  }
  chart.append(
    createShape("text", { x: margin.left, y: height - 4 }, `${formatDuration(windowMS)} ago`),
    createShape("text", { x: right, y: height - 4, "text-anchor": "end" }, "now"),
  );
  for (const x of new Set(markTimesMS.map((timeMS) => Math.min(Math.round(getX(timeMS)), right)))) {
    if (x >= margin.left) chart.append(createShape("line", { class: "mark", x1: x, x2: x, y1: margin.top, y2: bottom }));
  }
  const legend = createElement("div", "legend");
  for (const [fieldIndex, field] of fields.entries()) {
    const color = fieldIndex === 0 ? "primary" : "secondary";
    const commands = samples.map((sample, index) => {
      const isConnected = sample.timeMS - (samples[index - 1]?.timeMS ?? -Infinity) <= maxGapMS;
      return `${isConnected ? "L" : "M"}${getX(sample.timeMS).toFixed(1)} ${getY(sample[field]).toFixed(1)}h0`;
    });
    chart.append(createShape("path", { class: color, d: commands.join("") }));
    legend.append(createElement("span", color, `${labels[field]} ${formatCompact(last[field])}`));
  }
  container.replaceChildren(legend, chart);
}
