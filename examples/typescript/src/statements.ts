// Moves money through a perkv gateway, with batches and with interactive transactions, and checks the statements.
// Usage: node dist/statements.js [GATEWAY_URL]
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { getErrorDetail } from "./calls.js";
import { Gateway, Reason } from "./generated/gateway/gateway_pb.js";
import { type Statement, Wallets } from "./wallets.js";

const baseUrl = process.argv[2] ?? "http://127.0.0.1:7412";
const gateway = createClient(Gateway, createGrpcTransport({ baseUrl, defaultTimeoutMs: 10_000 }));
const wallets = new Wallets(gateway, `example/${randomUUID()}/`);

function hasReason(reason: Reason): (error: unknown) => boolean {
  return (error) => getErrorDetail(error)?.reason === reason;
}

/** Asserts that the entries are numbered without a gap, and lead to the balance. Returns that balance. */
function reconcileStatement(statement: Statement): bigint {
  let balance = 0n;
  for (const [index, entry] of statement.entries.entries()) {
    balance += entry.amount;
    assert.deepEqual([entry.number, entry.balance], [BigInt(index + 1), balance]);
  }
  assert.deepEqual([statement.entryCount, statement.balance], [BigInt(statement.entries.length), balance]);
  return balance;
}

await wallets.createWallet("alice", 100n);
await wallets.createWallet("alice", 100n); // A duplicate has no effect.
await wallets.createWallet("bob", 0n);

await wallets.payTransfer("1", "alice", "bob", 20n);
await wallets.payTransfer("1", "alice", "bob", 20n);
await assert.rejects(wallets.payTransfer("2", "alice", "bob", 81n), hasReason(Reason.CONDITION_FAILED));
await assert.rejects(wallets.payTransfer("1", "alice", "bob", 5n), hasReason(Reason.KEY_EXISTS)); // The id is in use.
await wallets.payTransfer("1", "bob", "alice", 1n);
await assert.rejects(wallets.payTransfer("2", "alice", "bob", 81n), hasReason(Reason.KEY_EXISTS)); // A decline is final.
await assert.rejects(wallets.payTransfer("3", "alice", "carol", 1n), hasReason(Reason.CONDITION_FAILED));
assert.deepEqual(await wallets.listTransferIds("alice"), ["1", "2", "3"]);

// Every snapshot reconciles, also among concurrent transfers.
await Promise.all(
  Array.from({ length: 21 }, async (_, index) => {
    await wallets.payTransfer(`concurrent/${index}`, "alice", "bob", 1n);
    reconcileStatement(await wallets.getStatement("bob"));
  }),
);

// A report holds its cut-off in advance, as it would hold the next midnight.
const clusterTimeMs = Number((await wallets.getStatement("bob")).readTs >> 18n);
const cutOff = new Date(clusterTimeMs + 300);
const holdName = `end-of-day/${cutOff.toISOString()}`;
const cutOffTs = await wallets.holdCutOff(holdName, cutOff, 60_000n);
while ((await wallets.getStatement("bob")).readTs <= cutOffTs) await sleep(50);
await Promise.all([wallets.chargeHalf("alice"), wallets.chargeHalf("alice")]);
assert.equal(reconcileStatement(await wallets.getStatement("alice")), 15n);

// The deletion of old entries does not change the statements at the cut-off.
await wallets.deleteEntries("alice", 25n);
const { entries } = await wallets.getStatement("alice");
assert.deepEqual(entries, [
  { number: 25n, amount: -30n, note: "fee", balance: 30n },
  { number: 26n, amount: -15n, note: "fee", balance: 15n },
]);
const balances = {
  alice: reconcileStatement(await wallets.getStatement("alice", cutOffTs)),
  bob: reconcileStatement(await wallets.getStatement("bob", cutOffTs)),
};
assert.deepEqual(balances, { alice: 60n, bob: 40n });
await wallets.releaseCutOff(holdName);
// A report that runs again can use the same name.
await wallets.holdCutOff(holdName, cutOff, 60_000n);
await wallets.releaseCutOff(holdName);
console.log("balances at the cut-off:", balances);
