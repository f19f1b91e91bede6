// Encodings and retries that any client of a perkv gateway needs.
import { setTimeout as sleep } from "node:timers/promises";
import { ConnectError } from "@connectrpc/connect";
import { type ErrorDetail, ErrorDetailSchema, Reason } from "./generated/gateway/gateway_pb.js";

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
