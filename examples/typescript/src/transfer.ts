// Moves money through a perkv gateway, with batches and with interactive transactions, and checks the result.
// Usage: node dist/transfer.js [GATEWAY_URL]
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Code, ConnectError, createClient } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { type ErrorDetail, ErrorDetailSchema, Gateway, Reason } from "./generated/gateway/gateway_pb.js";

const maxAttemptCount = 20;
const retryDelayMs = 250;

const baseUrl = process.argv[2] ?? "http://127.0.0.1:7412";
const gateway = createClient(Gateway, createGrpcTransport({ baseUrl, defaultTimeoutMs: 10_000 }));
const keyPrefix = `example/${randomUUID()}/`;

function encodeKey(name: string): Uint8Array {
  return Buffer.from(keyPrefix + name);
}

function encodeBalance(balance: bigint): Uint8Array {
  const value = Buffer.alloc(8);
  value.writeBigInt64BE(balance);
  return value;
}

/** An absent key has an empty value, which counts as 0. */
function decodeBalance(value: Uint8Array | undefined): bigint {
  return value?.length ? Buffer.from(value).readBigInt64BE() : 0n;
}

function getErrorDetail(error: unknown): ErrorDetail | undefined {
  return ConnectError.from(error).findDetails(ErrorDetailSchema)[0];
}

/** Repeats a call that is safe to repeat while it fails for a temporary cause. */
async function retryCall<Result>(call: () => Promise<Result>): Promise<Result> {
  const temporaryCodes = [Code.Aborted, Code.Unavailable, Code.DeadlineExceeded, Code.ResourceExhausted, Code.Unknown];
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return await call();
    } catch (error) {
      const isTemporary = error instanceof ConnectError && temporaryCodes.includes(error.code);
      if (!isTemporary || attemptCount === maxAttemptCount) throw error;
      await sleep(retryDelayMs * Math.random());
    }
  }
}

/** The batch first inserts transferId, so it takes effect at most once however often it is sent. */
async function transferWithBatch(transferId: string, payer: string, payee: string, amount: bigint): Promise<void> {
  try {
    await retryCall(() =>
      gateway.executeBatch({
        operations: [
          { key: encodeKey(`transfer/${transferId}`), action: { case: "insertValue", value: encodeBalance(amount) } },
          { key: encodeKey(`wallet/${payer}`), action: { case: "addInt64", value: { delta: -amount, minimum: 0n } } },
          { key: encodeKey(`wallet/${payee}`), action: { case: "addInt64", value: { delta: amount } } },
        ],
      }),
    );
  } catch (error) {
    if (getErrorDetail(error)?.reason !== Reason.KEY_EXISTS) throw error; // Otherwise an earlier attempt committed.
  }
}

/** Moves half of the payer's balance. It starts again only once an attempt is known not to have committed. */
async function transferHalf(payer: string, payee: string): Promise<void> {
  const payerKey = encodeKey(`wallet/${payer}`);
  const payeeKey = encodeKey(`wallet/${payee}`);
  for (let attemptCount = 1; ; attemptCount++) {
    // The lock makes the commit token available before the commit is sent.
    const { transactionId, commitToken, values } = await retryCall(() =>
      gateway.beginTransaction({
        mutations: [{ key: payerKey, action: { case: "lockKey", value: {} } }],
        keys: [payerKey, payeeKey],
      }),
    );
    const payerBalance = decodeBalance(values[0]?.value);
    const payeeBalance = decodeBalance(values[1]?.value);
    const amount = payerBalance / 2n;
    try {
      await gateway.commitTransaction({
        transactionId,
        mutations: [
          { key: payerKey, action: { case: "setValue", value: encodeBalance(payerBalance - amount) } },
          { key: payeeKey, action: { case: "setValue", value: encodeBalance(payeeBalance + amount) } },
        ],
      });
      return;
    } catch (error) {
      if (getErrorDetail(error)?.reason !== Reason.CONFLICT) {
        const outcome = await retryCall(() => gateway.resolveCommit({ commitToken }));
        if (outcome.committed) return;
      }
      if (attemptCount === maxAttemptCount) throw error;
    }
  }
}

/** Streams the wallets at readTs, or at a new snapshot. */
async function listBalances(readTs?: bigint): Promise<Record<string, bigint>> {
  const balances: Record<string, bigint> = {};
  const startKey = encodeKey("wallet/");
  const source = readTs === undefined ? undefined : ({ case: "readTs", value: readTs } as const);
  for await (const page of gateway.scanRange({ startKey, endKey: encodeKey("wallet0"), source })) {
    for (const row of page.rows) {
      balances[Buffer.from(row.key.subarray(startKey.length)).toString()] = decodeBalance(row.value);
    }
  }
  return balances;
}

const deposit = await gateway.executeBatch({
  operations: [{ key: encodeKey("wallet/alice"), action: { case: "setValue", value: encodeBalance(100n) } }],
});

await transferWithBatch("1", "alice", "bob", 20n);
await transferWithBatch("1", "alice", "bob", 20n); // A duplicate has no effect.
await assert.rejects(
  transferWithBatch("2", "alice", "bob", 81n),
  (error) => getErrorDetail(error)?.reason === Reason.CONDITION_FAILED,
);
await Promise.all([transferHalf("alice", "bob"), transferHalf("alice", "bob")]);

const balances = await listBalances();
assert.deepEqual(balances, { alice: 20n, bob: 80n });
assert.deepEqual(await listBalances(deposit.commitTs), { alice: 100n });
console.log("balances:", balances);
