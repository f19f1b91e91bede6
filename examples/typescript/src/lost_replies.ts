// Runs an example through a proxy that cancels the stream of each distinct batch once, after the gateway has answered.
// Usage: node dist/lost_replies.js GATEWAY_URL [transfer|statements]
import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, constants, createServer } from "node:http2";
import type { AddressInfo } from "node:net";

const gatewayUrl = process.argv[2];
assert(gatewayUrl, "GATEWAY_URL is missing: expected it as the first argument");
const gatewaySession = connect(gatewayUrl);
const cancelledRequests = new Set<string>();

const proxy = createServer().on("stream", (stream, headers) => {
  let request = "";
  const upstream = gatewaySession.request(headers);
  stream.on("data", (chunk) => (request += chunk.toString("latin1"))).pipe(upstream);
  const trailers = once(upstream, "trailers");
  upstream.on("response", (responseHeaders, flags) => {
    const isTransfer = headers[":path"]?.endsWith("/ExecuteBatch") && request.includes("/transfer/");
    if (isTransfer && !cancelledRequests.has(request)) {
      cancelledRequests.add(request);
      stream.close(constants.NGHTTP2_CANCEL);
    } else if (flags & constants.NGHTTP2_FLAG_END_STREAM) {
      stream.respond(responseHeaders, { endStream: true });
    } else {
      stream.respond(responseHeaders, { waitForTrailers: true });
      upstream.pipe(stream).on("wantTrailers", async () => stream.sendTrailers((await trailers)[0]));
    }
  });
});
await once(proxy.listen(0, "127.0.0.1"), "listening");

process.argv[2] = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
await import(`./${process.argv[3] ?? "transfer"}.js`);
assert(cancelledRequests.size > 0, "the proxy cancelled 0 requests: expected at least 1");
process.exit(0);
