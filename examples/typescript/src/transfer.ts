// Moves money through a perkv gateway, with batches and with interactive transactions, and checks the result.
// Usage: node dist/transfer.js [GATEWAY_URL]
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { createClient } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import {
  UnknownOutcomeError,
  cancelTransfer,
  decodeInt64,
  encodeInt64,
  getErrorDetail,
  maxAttemptCount,
  retryCall,
} from "./calls.js";
import { Gateway, Reason } from "./generated/gateway/gateway_pb.js";

const baseUrl = process.argv[2] ?? "http://127.0.0.1:7412";
const gateway = createClient(Gateway, createGrpcTransport({ baseUrl, defaultTimeoutMs: 10_000 }));
const keyPrefix = `example/${randomUUID()}/`;

function encodeKey(name: string): Uint8Array {
  return Buffer.from(keyPrefix + name);
}

/**
 * Returns once the transfer is paid. The batch first inserts transferId, which is unique among all transfers, so it
 * pays at most once. After an UnknownOutcomeError, call it again with the same arguments.
 */
async function transferWithBatch(transferId: string, payer: string, payee: string, amount: bigint): Promise<void> {
  assert(amount > 0n, `amount is ${amount}: expected a positive amount`);
  const transferKey = encodeKey(`transfer/${transferId}`);
  const record = Buffer.from(JSON.stringify({ payer, payee, amount: amount.toString() }));
  try {
    await retryCall(() =>
      gateway.executeBatch({
        operations: [
          { key: transferKey, action: { case: "insertValue", value: record } },
          { key: encodeKey(`wallet/${payer}`), action: { case: "addInt64", value: { delta: -amount, minimum: 0n } } },
          { key: encodeKey(`wallet/${payee}`), action: { case: "addInt64", value: { delta: amount } } },
        ],
      }),
    );
  } catch (error) {
    // An error describes one attempt. Another one may have paid, or may still be in flight.
    const storedRecord = await cancelTransfer(gateway, transferKey).catch((cause) => {
      throw new UnknownOutcomeError(`transferId=${transferId} may be paid: repeat the call`, { cause });
    });
    if (!record.equals(storedRecord)) throw error;
  }
}

/** Moves half of the payer's balance. It starts again only once an attempt is known not to have committed. */
async function transferHalf(payer: string, payee: string): Promise<void> {
  assert(payer !== payee, `payer and payee are both ${payer}: expected different wallets`);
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
    const payerBalance = decodeInt64(values[0]?.value);
    const payeeBalance = decodeInt64(values[1]?.value);
    const amount = payerBalance / 2n;
    try {
      await gateway.commitTransaction({
        transactionId,
        mutations: [
          { key: payerKey, action: { case: "setValue", value: encodeInt64(payerBalance - amount) } },
          { key: payeeKey, action: { case: "setValue", value: encodeInt64(payeeBalance + amount) } },
        ],
        expectedMutationCount: 3, // The lock of beginTransaction counts too.
      });
      return;
    } catch (error) {
      if (getErrorDetail(error)?.reason !== Reason.CONFLICT) {
        const outcome = await retryCall(() => gateway.resolveCommit({ commitToken })).catch((cause) => {
          throw new UnknownOutcomeError(`the transfer may be paid: resolve commitToken=${commitToken}`, { cause });
        });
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
      balances[Buffer.from(row.key.subarray(startKey.length)).toString()] = decodeInt64(row.value);
    }
  }
  return balances;
}

const deposit = await gateway.executeBatch({
  operations: [{ key: encodeKey("wallet/alice"), action: { case: "setValue", value: encodeInt64(100n) } }],
});

await transferWithBatch("1", "alice", "bob", 20n);
await transferWithBatch("1", "alice", "bob", 20n); // A duplicate has no effect.
await assert.rejects(
  transferWithBatch("2", "alice", "bob", 81n),
  (error) => getErrorDetail(error)?.reason === Reason.CONDITION_FAILED,
);
const isIdInUse = (error: unknown) => getErrorDetail(error)?.reason === Reason.KEY_EXISTS;
await assert.rejects(transferWithBatch("1", "alice", "carol", 20n), isIdInUse); // Another transfer has this id.
await transferWithBatch("3", "bob", "alice", 1n);
await assert.rejects(transferWithBatch("2", "alice", "bob", 81n), isIdInUse); // A decline is final, even with funds.
await transferWithBatch("4", "alice", "bob", 1n);
await Promise.all([transferHalf("alice", "bob"), transferHalf("alice", "bob")]);

const balances = await listBalances();
assert.deepEqual(balances, { alice: 20n, bob: 80n });
assert.deepEqual(await listBalances(deposit.commitTs), { alice: 100n });
console.log("balances:", balances);
