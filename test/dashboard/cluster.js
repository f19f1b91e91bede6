// A local cluster of real processes for the browser tests.
import { execFile, execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

/** @typedef {{role: string, address: string, http_address: string, pid: number}} Process */
/** @typedef {{endpoints: string[], nodes: Process[], gateway_address: string}} Manifest */

export class Cluster {
  #directory = mkdtempSync(join(tmpdir(), "perkv-dashboard-test-"));
  #binary = join(this.#directory, "perkv");
  #load = new AbortController();
  /** @type {Manifest} */
  manifest = { endpoints: [], nodes: [], gateway_address: "" };

  buildBinary() {
    execFileSync("go", ["build", "-o", this.#binary, "../../cmd/perkv"], { stdio: "inherit" });
  }

  /** Creates the cluster, or restarts its nodes that are down. */
  startNodes() {
    this.manifest = JSON.parse(this.runCommand("cluster", "start", "--directory", join(this.#directory, "cluster"),
      "--base-port", "0", "--store-count", "4", "--memory-limit", "256MiB", "--gc-retention", "5s", "--json"));
  }

  #getEnvironment() {
    return { PERKV_ENDPOINTS: this.manifest.endpoints.join(","), PERKV_TIMEOUT: "1m" };
  }

  /** @param {string[]} commandLine */
  runCommand(...commandLine) {
    return execFileSync(this.#binary, commandLine, { env: this.#getEnvironment(), encoding: "utf8" });
  }

  /**
   * Runs the wallet mix, and writes hotKey through the gateway in a closed loop, until deleteCluster.
   * @param {Buffer} hotKey
   */
  async runLoad(hotKey) {
    const { signal } = this.#load;
    execFile(this.#binary, ["bench", "wallet", "--wallet-count", "20000", "--rate", "100", "--duration", "10m"],
      { env: this.#getEnvironment(), signal }, () => {});
    while (!signal.aborted) {
      await fetch(`http://${this.manifest.gateway_address}/perkv.v1.Gateway/ExecuteBatch`, {
        method: "POST",
        headers: { "Content-Type": "application/json" },
        body: JSON.stringify({ operations: [{ key: hotKey.toString("base64"), addInt64: { delta: 1 } }] }),
        signal,
      }).then((response) => response.text()).catch(() => sleep(100));
    }
  }

  deleteCluster() {
    this.#load.abort();
    if (this.manifest.nodes.length > 0) {
      this.runCommand("cluster", "stop", "--directory", join(this.#directory, "cluster"));
    }
    rmSync(this.#directory, { recursive: true });
  }
}
