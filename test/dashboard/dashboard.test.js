// Drives the dashboard in Chromium against a cluster under load. The tests share the cluster and run in order.
// CHROMIUM selects the browser (default: chromium on PATH). SCREENSHOT_DIRECTORY keeps a screenshot of each test.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";
import { Cluster } from "./cluster.js";
/** @import { Browser, Page } from "playwright-core" */
/** @import { Report } from "../../internal/dashboard/status.js" */
/** @import { Process } from "./cluster.js" */

const hotKey = Buffer.from("<img src=x onerror=alert(1)>\x00\x1b[31m\xff", "latin1");
const escapedHotKey = String.raw`<img src=x onerror=alert(1)>\x00\x1b[31m\xff`;
const holdName = "<script>alert(1)</script>\x1b\n\u202e";
const escapedHoldName = String.raw`<script>alert(1)</script>\x1b\x0a\xe2\x80\xae`;

const cluster = new Cluster();
/** @type {Browser | undefined} */
let browser;

before(async () => {
  browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execSync("command -v chromium", { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
      "--disable-component-update", "--disable-sync"],
  });
  cluster.buildBinary();
  cluster.startNodes();
  cluster.runCommand("snapshot", "hold", holdName);
  void cluster.runLoad(hotKey);
});

after(async () => {
  await browser?.close();
  cluster.deleteCluster();
});

/** @param {(node: Process) => boolean} isMatch */
function findNode(isMatch) {
  return cluster.manifest.nodes.find(isMatch) ?? assert.fail(`no node matches ${isMatch}`);
}

function findMetaNodes() {
  const leaderAddress = JSON.parse(cluster.runCommand("status", "--json")).oracle_leader_address;
  return {
    leader: findNode((node) => node.address === leaderAddress),
    follower: findNode((node) => node.role === "meta" && node.address !== leaderAddress),
  };
}

/**
 * Defines a test on the dashboard of a meta follower. It also fails on a script error, a policy violation, a dialog,
 * a missing asset or a request to another origin.
 * @param {string} name
 * @param {(page: Page, nodes: ReturnType<typeof findMetaNodes>) => Promise<void>} checkPage
 */
function testPage(name, checkPage) {
  test(name, async () => {
    assert(browser);
    const nodes = findMetaNodes();
    const url = `http://${nodes.follower.http_address}/`;
    const page = await browser.newPage({ viewport: { width: 1360, height: 900 } });
    page.setDefaultTimeout(90_000);
    /** @type {string[]} */
    const errors = [];
    page.on("pageerror", (error) => errors.push(String(error)));
    page.on("dialog", (dialog) => errors.push(`dialog: ${dialog.message()}`));
    page.on("request", (request) => request.url().startsWith(url) || errors.push(`request to ${request.url()}`));
    page.on("console", (message) => message.location().url.startsWith(`${url}api/`) || errors.push(message.text()));
    try {
      await page.goto(url);
      await checkPage(page, nodes);
    } finally {
      const directory = process.env.SCREENSHOT_DIRECTORY;
      const fileName = `${name.replaceAll(" ", "-")}.png`;
      if (directory) await page.screenshot({ path: join(directory, fileName), fullPage: true });
      await page.close();
      assert.deepEqual(errors, []);
    }
  });
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} text A string must equal the whole text of an element.
 */
const waitForText = (page, selector, text) => page.locator(selector).getByText(text, { exact: true }).first().waitFor();

testPage("load and health are shown", async (page, { leader }) => {
  await waitForText(page, "#health", "Healthy");
  await waitForText(page, "#figures", "4 / 4");
  await waitForText(page, "#throughput-chart", /^Reads [1-9]/);
  await waitForText(page, "#latency-chart", /^Commit [\d.]*[1-9]/);
  await page.locator('#throughput-chart path[d*="L"]').first().waitFor();
  await waitForText(page, "#hot-ranges", /^w\/\d{10}/);
  assert.equal(await page.locator("#stores tbody tr").count(), 4);
  assert.match(await page.locator("#meta-members tr", { hasText: leader.address }).innerText(), /leader and oracle/);
});

testPage("markup and control bytes are shown as text", async (page) => {
  await waitForText(page, "#holds", escapedHoldName);
  await waitForText(page, "#gc-summary", escapedHoldName);
  await waitForText(page, "#hot-keys", escapedHotKey);
  assert.equal(await page.locator("main img, main script").count(), 0);
  assert(cluster.runCommand("status").includes(escapedHoldName));
  assert(cluster.runCommand("scan", "<", "=").startsWith(`${escapedHotKey}\t`));
});

test("a store is paused for 500 ms before the page is opened", async () => {
  const store = findNode((node) => node.role === "store");
  process.kill(store.pid, "SIGSTOP");
  await sleep(500);
  process.kill(store.pid, "SIGCONT");
});

testPage("the history names the paused store and the clients", async (page) => {
  const store = findNode((node) => node.role === "store");
  await page.getByLabel("Filter events").fill(`pause ${store.address}`);
  await page.getByLabel("Period of the history").selectOption("24h");
  const row = page.locator("#events tr", { hasText: "the process did not run" }).filter({ hasText: store.address }).first();
  assert.match(await row.innerText(), /^\d{4}-\d\d-\d\d \d\d:\d\d:\d\d\.\d{3}\s+pause/);
  await waitForText(page, "#clients", "gateway");
  await waitForText(page, "#history-throughput", /^Commits [1-9]/);
  await page.locator("#history-client-latency line.mark").first().waitFor({ state: "attached" });
});

testPage("a killed store is shown as down until it restarts", async (page) => {
  await waitForText(page, "#health", "Healthy");
  const store = findNode((node) => node.role === "store");
  process.kill(store.pid, "SIGKILL");
  await waitForText(page, "#problems", new RegExp(`at ${store.address} is down`));
  await waitForText(page, "#figures", "3 / 4");
  assert.match(await page.locator("#stores tbody tr").first().innerText(), new RegExp(`${store.address}.*down`, "s"));
  cluster.startNodes();
  await waitForText(page, "#health", "Healthy");
});

testPage("an unfinalized upgrade shows the versions and the next step", async (page) => {
  const response = await page.waitForResponse((candidate) => candidate.url().endsWith("api/status") && candidate.ok());
  /** @type {Report} */
  const { status } = await response.json();
  assert(status?.stores[0] && await page.locator("#upgrade").isHidden());
  status.stores[0].version = "v9.8.7";
  status.upgrade = { cluster_version: 1, is_finalized: false, summary: "not finalized", inactive_safety_fixes: ["a fix"] };
  await page.route("**/api/status", (route) => route.fulfill({ json: { time_ms: Date.now(), status } }));
  await waitForText(page, "#stores", "v9.8.7");
  await waitForText(page, "#upgrade", /version 1, not finalized.*at finalization: a fix/s);
});

testPage("1000 stores can be paged and sorted and filtered", async (page) => {
  const response = await page.waitForResponse((candidate) => candidate.url().endsWith("api/status") && candidate.ok());
  /** @type {Report} */
  const { status } = await response.json();
  const template = status?.stores[0];
  assert(status && template);
  status.stores = Array.from({ length: 1000 }, (_, index) => ({
    ...template, node_id: index + 1, address: `store-${index + 1}.example.com:7403`, zone: `zone-${index % 3}`,
    state: index === 776 ? "down" : "up", is_live: index !== 776, health: index === 887 ? "slow" : "healthy", slow_cause: "cpu",
    leader_count: index === 499 ? 900 : 300 + (index % 50), replica_count: 1000,
  }));
  await page.route("**/api/status", (route) => route.fulfill({ json: { time_ms: Date.now(), status } }));
  const rows = page.locator("#stores tbody tr");
  await waitForText(page, "#figures", "999 / 1,000");
  assert.equal(await rows.count(), 12);
  assert.match(await rows.first().innerText(), /store-777\./);
  assert.match(await rows.nth(1).innerText(), /store-888\..*up, slow \(cpu\)/s);
  await page.locator("#stores").getByRole("button", { name: "Next" }).click();
  await waitForText(page, "#stores", "13–24 of 1,000");
  await page.locator("#stores").getByRole("button", { name: "Leaders" }).click();
  assert.match(await rows.first().innerText(), /store-500\./);
  await page.getByLabel("Filter stores").fill("store-99");
  assert.equal(await rows.count(), 11);
  await page.getByLabel("Filter stores").fill("");
});

testPage("a paused page shows a fault, and a phone shows every problem", async (page) => {
  const response = await page.waitForResponse((candidate) => candidate.url().endsWith("api/status") && candidate.ok());
  /** @type {Report} */
  const { status } = await response.json();
  assert(status?.stores[0]);
  await waitForText(page, "#health", "Healthy");
  await page.getByRole("button", { name: "Pause" }).click();
  Object.assign(status.stores[0], { state: "draining", is_live: false });
  status.problems = Array.from({ length: 6 }, (_, index) => `problem ${index}: ${"remedy ".repeat(20)}`);
  await page.route("**/api/status", (route) => route.fulfill({ json: { time_ms: Date.now(), status } }));
  await waitForText(page, "#health", "Degraded");
  await waitForText(page, "#figures", "4 / 4");
  await page.setViewportSize({ width: 375, height: 667 });
  await page.getByRole("button", { name: "Resume" }).click();
  await waitForText(page, "#figures", "3 / 4");
  await waitForText(page, "#stores", "draining, down");
  assert(await page.locator("#problems").evaluate((list) => list.scrollHeight <= list.clientHeight));
});

testPage("the loss of the meta majority is shown as an outage", async (page, { leader, follower }) => {
  await waitForText(page, "#health", "Healthy");
  const others = cluster.manifest.nodes.filter((node) => node.role === "meta" && node !== follower);
  for (const node of others) process.kill(node.pid, "SIGKILL");
  await waitForText(page, "#health", "No meta leader");
  await waitForText(page, "#problems", /the cluster is down/);
  assert.equal(await page.locator(`#problems a[href="http://${leader.http_address}/"]`).count(), 1);
  cluster.startNodes();
  await waitForText(page, "#health", "Healthy");
});

testPage("the page follows a new meta leader and reports the loss of its own node", async (page, nodes) => {
  await waitForText(page, "#health", "Healthy");
  process.kill(nodes.leader.pid, "SIGKILL");
  await waitForText(page, "#problems", new RegExp(`at ${nodes.leader.address} is down`));
  process.kill(nodes.follower.pid, "SIGKILL");
  await waitForText(page, "#problems", /does not answer/);
  assert.equal(await page.locator("#content.stale").count(), 1);
});
