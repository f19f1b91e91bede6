// The encodings, retries and cancellation that the examples share.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { type Client, ConnectError } from "@connectrpc/connect";
import { type ErrorDetail, ErrorDetailSchema, type Gateway, Reason } from "./generated/gateway/gateway_pb.js";

export const maxAttemptCount = 20;
const retryDelayMs = 250;
export const int64Size = 8;

export function encodeInt64(value: bigint): Uint8Array {
  const encoded = Buffer.alloc(int64Size);
  encoded.writeBigInt64BE(value);
  return encoded;
}

/** An absent key has an empty value, which counts as 0. */
export function decodeInt64(value: Uint8Array | undefined): bigint {
  return value?.length ? Buffer.from(value).readBigInt64BE() : 0n;
}

export function getErrorDetail(error: unknown): ErrorDetail | undefined {
  return ConnectError.from(error).findDetails(ErrorDetailSchema)[0];
}

/** Repeats a call that is safe to repeat while it fails for a temporary cause. */
export async function retryCall<Result>(call: () => Promise<Result>): Promise<Result> {
  const temporaryReasons = [Reason.COMMIT_UNKNOWN, Reason.UNAVAILABLE, Reason.OVERLOADED, Reason.DISK_FULL];
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return await call();
    } catch (error) {
      const detail = getErrorDetail(error); // A lost reply has no detail, and may have any status code.
      const isTemporary = detail === undefined || temporaryReasons.includes(detail.reason);
      if (!isTemporary || attemptCount === maxAttemptCount) throw error;
      await sleep(retryDelayMs * Math.random());
    }
  }
}

/** The transfer may be paid, now or later. Every other error of a transfer means that it is never paid. */
export class UnknownOutcomeError extends Error {}

/** Inserts a cancellation record unless transferKey has a value, and returns its value, which is the final outcome. */
export async function cancelTransfer(gateway: Client<typeof Gateway>, transferKey: Uint8Array): Promise<Uint8Array> {
  const action = { case: "insertValue", value: Buffer.from("cancelled") } as const;
  try {
    await retryCall(() => gateway.executeBatch({ operations: [{ key: transferKey, action }] }));
    return action.value;
  } catch (error) {
    if (getErrorDetail(error)?.reason !== Reason.KEY_EXISTS) throw error;
  }
  const { values } = await retryCall(() => gateway.getValues({ keys: [transferKey] }));
  assert(values[0]?.found, "transferKey has no value after KEY_EXISTS: expected a record");
  return values[0].value;
}
