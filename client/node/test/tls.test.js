// Needs two results of 'causalkv security init' under CAUSALKV_SECRETS, named node and other. Their certificates name 127.0.0.1.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { createServer } from "node:tls";
import { Client } from "causalkv";

process.env.NODE_TLS_REJECT_UNAUTHORIZED = "0";

const readSecret = (issuer, name) => readFileSync(`${process.env.CAUSALKV_SECRETS}/${issuer}/node/${name}`);

/** Returns what a server at `host`, with a certificate of `issuer`, receives from a client that trusts the authority "node". */
async function captureRequest(context, host, issuer) {
  const server = createServer({ cert: readSecret(issuer, "node.pem"), key: readSecret(issuer, "node-key.pem") });
  await once(server.listen(0, host), "listening");
  const request = new Promise((resolve) => {
    const resolveEmpty = () => resolve("");
    server.on("tlsClientError", resolveEmpty);
    server.on("secureConnection", (socket) => socket.on("data", resolve).on("error", resolveEmpty).on("close", resolveEmpty));
  });
  const urls = [`rediss://shop:secret@${host}:${server.address().port}`];
  const client = new Client({ urls, timeoutMilliseconds: 100, socket: { tls: true, ca: readSecret("node", "ca.pem") } });
  context.after(() => {
    client.close();
    server.close();
  });
  await assert.rejects(client.openSession().redis.get("key"), { code: "UNREACHABLE" });
  return String(await request);
}

test("sends the password only to the host of a trusted certificate", async (context) => {
  assert.match(await captureRequest(context, "127.0.0.1", "node"), /secret/);
  assert.equal(await captureRequest(context, "127.0.0.2", "node"), "");
  assert.equal(await captureRequest(context, "127.0.0.1", "other"), "");
});

test("refuses a password without TLS", () => {
  assert.throws(() => new Client({ urls: ["rediss://127.0.0.1"], fallbackUrls: ["redis://shop:secret@127.0.0.1"] }), /cleartext/);
  assert.throws(() => new Client({ urls: ["redis://127.0.0.1"], username: "shop", password: "secret" }), /cleartext/);
});

test("refuses a contradictory socket.tls without quoting the password", () => {
  assert.throws(() => new Client({ urls: ["rediss://shop:secret@127.0.0.1"], socket: { tls: false } }), /^(?!.*secret).*contradicts/);
});

test("refuses options that disable the checks", () => {
  for (const option of [{ rejectUnauthorized: false }, { checkServerIdentity() {} }]) {
    assert.throws(() => new Client({ urls: ["rediss://127.0.0.1"], socket: { tls: true, ...option } }), /cannot replace/);
  }
});
