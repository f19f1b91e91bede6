// A sortable table that renders one page of rows, so that the size of the DOM does not depend on the cluster's.
import { createButton, createElement, getElement, updateChildren } from "./dom.js";
import { formatInteger } from "./format.js";

const pageSize = 12;
const collator = new Intl.Collator("en", { numeric: true });

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {(row: Row) => string | number} getValue The sort key, and the default content of a cell.
 * @property {(row: Row) => Node | string} [renderCell]
 * @property {(value: number) => string} [formatNumber] Makes the column numeric.
 * @property {boolean} [hasBar] Adds a bar for the value's share of the column's maximum.
 */

/** @template Row */
export class Table {
  /** @type {Row[]} */
  #rows = [];
  /** @type {Column<Row> | undefined} */
  #sortColumn;
  #isDescending = false;
  #pageIndex = 0;
  #columns;
  #headers;
  #emptyNote;
  #body = createElement("tbody", "");
  #scroller = createElement("div", "table-scroller");
  #pageLabel = createElement("span", "note");
  #previousButton = createButton("Previous", () => this.#showPage(this.#pageIndex - 1));
  #nextButton = createButton("Next", () => this.#showPage(this.#pageIndex + 1));
  #pager = createElement("div", "pager", this.#pageLabel, this.#previousButton, this.#nextButton);

  /**
   * @param {string} containerID
   * @param {string} emptyText Replaces a table without rows.
   * @param {Column<Row>[]} columns
   */
  constructor(containerID, emptyText, columns) {
    this.#columns = columns;
    this.#emptyNote = createElement("p", "note", emptyText);
    this.#headers = columns.map((column) => {
      const button = createButton(column.title, () => this.#sortRows(column));
      return createElement("th", column.formatNumber ? "numeric" : "", button);
    });
    const head = createElement("thead", "", createElement("tr", "", ...this.#headers));
    this.#scroller.append(createElement("table", "", head, this.#body));
    getElement(containerID).append(this.#scroller, this.#emptyNote, this.#pager);
  }

  /** @param {Row[]} rows In the order that applies until the user selects a column. */
  setRows(rows) {
    this.#rows = rows;
    this.#showPage(this.#pageIndex);
  }

  /** @param {Column<Row>} column */
  #sortRows(column) {
    this.#isDescending = column === this.#sortColumn ? !this.#isDescending : Boolean(column.formatNumber);
    this.#sortColumn = column;
    for (const [index, header] of this.#headers.entries()) {
      header.ariaSort = this.#columns[index] !== column ? null : this.#isDescending ? "descending" : "ascending";
    }
    this.#showPage(0);
  }

  /** @param {number} pageIndex */
  #showPage(pageIndex) {
    const rows = [...this.#rows];
    const getValue = this.#sortColumn?.getValue;
    if (getValue) rows.sort((a, b) => (this.#isDescending ? -1 : 1) * compareValues(getValue(a), getValue(b)));
    this.#pageIndex = Math.max(Math.min(pageIndex, Math.ceil(rows.length / pageSize) - 1), 0);
    const start = this.#pageIndex * pageSize;
    const end = Math.min(start + pageSize, rows.length);
    const maxima = this.#columns.map((column) =>
      column.hasBar ? Math.max(1, ...rows.map((row) => Number(column.getValue(row)))) : undefined,
    );
    const renderRow = (/** @type {Row} */ row) =>
      createElement("tr", "", ...this.#columns.map((column, index) => createCell(column, row, maxima[index])));
    updateChildren(this.#body, rows.slice(start, end).map(renderRow));
    this.#scroller.hidden = rows.length === 0;
    this.#emptyNote.hidden = rows.length > 0;
    this.#pager.hidden = rows.length <= pageSize;
    this.#pageLabel.textContent = `${formatInteger(start + 1)}–${formatInteger(end)} of ${formatInteger(rows.length)}`;
    this.#previousButton.disabled = start === 0;
    this.#nextButton.disabled = end === rows.length;
  }
}

/**
 * @param {string | number} a
 * @param {string | number} b
 */
function compareValues(a, b) {
  return typeof a === "number" && typeof b === "number" ? a - b : collator.compare(String(a), String(b));
}

/**
 * @template Row
 * @param {Column<Row>} column
 * @param {Row} row
 * @param {number | undefined} barMaximum
 */
function createCell(column, row, barMaximum) {
  const value = column.getValue(row);
  const content = column.renderCell?.(row) ?? column.formatNumber?.(Number(value)) ?? String(value);
  const cell = createElement("td", column.formatNumber ? "numeric" : "", content);
  if (barMaximum) {
    const fill = createElement("span", "");
    fill.style.width = `${Math.round((100 * Number(value)) / barMaximum)}%`;
    cell.append(createElement("span", "bar", fill));
  }
  return cell;
}
