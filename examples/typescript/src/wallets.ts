// Wallets with idempotent transfers and statements that reconcile, through a perkv gateway. See docs/payments.md.
import assert from "node:assert/strict";
import type { MessageInitShape } from "@bufbuild/protobuf";
import type { Client } from "@connectrpc/connect";
import {
  UnknownOutcomeError,
  cancelTransfer,
  decodeInt64,
  encodeInt64,
  getErrorDetail,
  int64Size,
  maxAttemptCount,
  retryCall,
} from "./calls.js";
import { type Gateway, type KeyValue, type OperationSchema, Reason } from "./generated/gateway/gateway_pb.js";

type Operation = MessageInitShape<typeof OperationSchema>;

/** One change of a balance. The entries of a wallet are numbered from 1, without a gap. */
export interface Entry {
  number: bigint;
  amount: bigint;
  note: string;
  /** The balance after the entry. */
  balance: bigint;
}

/** A wallet at readTs. The entry with the number entryCount has balance. */
export interface Statement {
  readTs: bigint;
  balance: bigint;
  entryCount: bigint;
  entries: Entry[];
}

/** The value of an entry is its amount, its note and the new balance. This returns it without the balance. */
function encodePosting(amount: bigint, note: string): Uint8Array {
  return Buffer.concat([encodeInt64(amount), Buffer.from(note)]);
}

function decodeEntry({ key, value }: KeyValue): Entry {
  return {
    number: decodeInt64(key.subarray(-int64Size)),
    amount: decodeInt64(value.subarray(0, int64Size)),
    note: Buffer.from(value.subarray(int64Size, -int64Size)).toString(),
    balance: decodeInt64(value.subarray(-int64Size)),
  };
}

/** The wallets whose keys start with keyPrefix. Every change of a balance inserts an entry in the same commit. */
export class Wallets {
  constructor(
    private readonly gateway: Client<typeof Gateway>,
    private readonly keyPrefix: string,
  ) {}

  /** Creates wallet with a first deposit. A repeated call has no effect. */
  async createWallet(wallet: string, deposit: bigint): Promise<void> {
    assert(deposit >= 0n, `deposit is ${deposit}: expected 0 or more`);
    const operations: Operation[] = [
      { key: this.getKey(wallet, "balance"), action: { case: "insertValue", value: encodeInt64(deposit) } },
      this.insertEntry(wallet, deposit, "deposit", 0),
    ];
    await retryCall(() => this.gateway.executeBatch({ operations })).catch((error) => {
      if (getErrorDetail(error)?.failedOperation?.index !== 0) throw error;
    });
  }

  /**
   * Returns once the transfer is paid. The batch first inserts transferId, which is unique among the payer's transfers,
   * so it pays at most once. After an UnknownOutcomeError, call it again with the same arguments.
   */
  async payTransfer(transferId: string, payer: string, payee: string, amount: bigint): Promise<void> {
    assert(amount > 0n, `amount is ${amount}: expected a positive amount`);
    const transferKey = this.getKey(payer, `transfer/${transferId}`);
    const record = Buffer.from(JSON.stringify({ payee, amount: amount.toString() }));
    const operations: Operation[] = [
      { key: transferKey, action: { case: "insertValue", value: record } },
      { key: this.getKey(payer, "balance"), action: { case: "addInt64", value: { delta: -amount, minimum: 0n } } },
      { key: this.getKey(payee, "balance"), action: { case: "requirePresent", value: {} } },
      { key: this.getKey(payee, "balance"), action: { case: "addInt64", value: { delta: amount } } },
      this.insertEntry(payer, -amount, `to ${payee}`, 1),
      this.insertEntry(payee, amount, `from ${payer}`, 3),
    ];
    try {
      await retryCall(() => this.gateway.executeBatch({ operations }));
    } catch (error) {
      // An error describes one attempt. Another one may have paid, or may still be in flight.
      const storedRecord = await cancelTransfer(this.gateway, transferKey).catch((cause) => {
        throw new UnknownOutcomeError(`transferId=${transferId} may be paid: repeat the call`, { cause });
      });
      if (!record.equals(storedRecord)) throw error;
    }
  }

  /**
   * Charges half of the balance as a fee, in an interactive transaction, which numbers its entry itself. It starts again
   * only once an attempt is known not to have committed.
   */
  async chargeHalf(wallet: string): Promise<void> {
    const [balanceKey, counterKey] = [this.getKey(wallet, "balance"), this.getKey(wallet, "count")];
    for (let attemptCount = 1; ; attemptCount++) {
      // The lock makes the commit token available before the commit is sent.
      const { transactionId, commitToken, values } = await retryCall(() =>
        this.gateway.beginTransaction({
          mutations: [{ key: balanceKey, action: { case: "lockKey", value: {} } }],
          keys: [balanceKey, counterKey],
        }),
      );
      const fee = decodeInt64(values[0]?.value) / 2n;
      const balance = encodeInt64(decodeInt64(values[0]?.value) - fee);
      const number = decodeInt64(values[1]?.value) + 1n;
      const entry = Buffer.concat([encodePosting(-fee, "fee"), balance]);
      try {
        await this.gateway.commitTransaction({
          transactionId,
          mutations: [
            { key: balanceKey, action: { case: "setValue", value: balance } },
            { key: counterKey, action: { case: "setValue", value: encodeInt64(number) } },
            { key: this.getEntryKey(wallet, number), action: { case: "insertValue", value: entry } },
          ],
          expectedMutationCount: 4, // The lock of beginTransaction counts too.
        });
        return;
      } catch (error) {
        if (getErrorDetail(error)?.reason !== Reason.CONFLICT) {
          const outcome = await retryCall(() => this.gateway.resolveCommit({ commitToken })).catch((cause) => {
            throw new UnknownOutcomeError(`the fee may be charged: resolve commitToken=${commitToken}`, { cause });
          });
          if (outcome.committed) return;
        }
        if (attemptCount === maxAttemptCount) throw error;
      }
    }
  }

  /** Reads wallet at cutOffTs, or at a new snapshot. */
  async getStatement(wallet: string, cutOffTs?: bigint): Promise<Statement> {
    const { readTs, values } = await retryCall(() =>
      this.gateway.getValues({
        keys: [this.getKey(wallet, "balance"), this.getKey(wallet, "count")],
        source: cutOffTs === undefined ? undefined : { case: "readTs", value: cutOffTs },
      }),
    );
    const span = { startKey: this.getKey(wallet, "entry/"), endKey: this.getKey(wallet, "entry0") };
    const entries: Entry[] = [];
    for await (const page of this.gateway.scanRange({ ...span, source: { case: "readTs", value: readTs } })) {
      entries.push(...page.rows.map(decodeEntry));
    }
    return { readTs, balance: decodeInt64(values[0]?.value), entryCount: decodeInt64(values[1]?.value), entries };
  }

  /** Lists the transfer ids that wallet has used, whether they are paid or cancelled. */
  async listTransferIds(wallet: string): Promise<string[]> {
    const span = { startKey: this.getKey(wallet, "transfer/"), endKey: this.getKey(wallet, "transfer0") };
    const ids: string[] = [];
    for await (const page of this.gateway.scanRange({ ...span, keysOnly: true })) {
      ids.push(...page.rows.map((row) => Buffer.from(row.key.subarray(span.startKey.length)).toString()));
    }
    return ids;
  }

  /** Keeps cutOff, which may be in the future, readable for ttlMs. Returns its timestamp, for getStatement. */
  async holdCutOff(name: string, cutOff: Date, ttlMs: bigint): Promise<bigint> {
    const time = { case: "unixTimeMs", value: BigInt(cutOff.getTime()) } as const;
    return (await retryCall(() => this.gateway.createHold({ name: this.keyPrefix + name, time, ttlMs }))).readTs;
  }

  /** requestTs lets name be used again: a delayed copy of this request cannot delete a later hold. */
  async releaseCutOff(name: string): Promise<void> {
    const { readTs: requestTs } = await retryCall(() => this.gateway.getValues({}));
    await retryCall(() => this.gateway.deleteHold({ name: this.keyPrefix + name, requestTs }));
  }

  /** Deletes the entries below endNumber. The counter and the transfer ids stay, so neither is used twice. */
  async deleteEntries(wallet: string, endNumber: bigint): Promise<void> {
    assert(endNumber > 0n, `endNumber is ${endNumber}: expected a number from 1 on`);
    const endKey = this.getEntryKey(wallet, endNumber);
    for (let startKey = this.getEntryKey(wallet, 0n); startKey.length > 0; ) {
      startKey = (await retryCall(() => this.gateway.deleteRange({ startKey, endKey }))).resumeKey;
    }
  }

  /** Quotes wallet, so that no name can produce a key of another wallet. */
  private getKey(wallet: string, name: string): Uint8Array {
    return Buffer.from(`${this.keyPrefix}${JSON.stringify(wallet)}/${name}`);
  }

  private getEntryKey(wallet: string, number: bigint): Uint8Array {
    return Buffer.concat([this.getKey(wallet, "entry/"), encodeInt64(number)]);
  }

  /** Appends the next entry of wallet. The operation at balanceIndex has changed its balance. */
  private insertEntry(wallet: string, amount: bigint, note: string, balanceIndex: number): Operation {
    const keyPrefix = this.getKey(wallet, "entry/");
    const value = { keyPrefix, value: encodePosting(amount, note), appendResults: [balanceIndex] };
    return { key: this.getKey(wallet, "count"), action: { case: "insertSequencedValue", value } };
  }
}
