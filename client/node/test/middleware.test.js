// Needs a cluster whose Redis ports are in CAUSALKV_PORTS, and the table in the file CAUSALKV_RESPONSE_ENDINGS.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { Readable } from "node:stream";
import { after, test } from "node:test";
import { Client, createSessionMiddleware } from "causalkv";
import express from "express";

const LINES = readFileSync(process.env.CAUSALKV_RESPONSE_ENDINGS, "utf8").trim().split("\n");
const ROWS = LINES.filter((line) => !line.startsWith("#")).map((line) => line.split(/ +/));

const client = new Client({ urls: [`redis://127.0.0.1:${process.env.CAUSALKV_PORTS.split(" ")[0]}`], timeoutMilliseconds: 20_000 });
after(() => client.close());

let session;
const writeKey = () => session.redis.set(`tests/${randomUUID()}`, "1");

async function* generateBody(beforeFirstChunk) {
  await beforeFirstChunk();
  yield* Array(30).fill(Buffer.alloc(100_000));
}

const HANDLERS = {
  empty: (response) => response.status(204).end(),
  body: (response) => response.send("saved"),
  async write_after_status(response) {
    response.status(200).set("Set-Cookie", "theme=dark");
    await writeKey();
    response.end("saved");
  },
  write_in_stream: (response) => Readable.from(generateBody(writeKey)).pipe(response),
  flush(response) {
    response.flushHeaders();
    setImmediate(() => response.end("saved"));
  },
  redirect: (response) => response.redirect("/cart"),
  error_status: (response) => response.sendStatus(409),
  async reset(response) {
    assert.throws(() => response.write(1), TypeError);
    await writeKey();
    response.setHeader("Set-Cookie", "theme=dark").end();
  },
  set_cookie: (response) => response.writeHead(200, { "Set-Cookie": "theme=dark" }).end(),
  shared_headers: (response) => response.writeHead(200, { "Set-Cookie": Object.freeze(["theme=dark"]) }).end(),
  exception: () => Promise.reject(new Error("the handler has failed")),
  exception_in_stream: (response, next) =>
    Readable.from(generateBody(() => writeKey().then(HANDLERS.exception)))
      .on("error", next)
      .pipe(response),
  many_writes: (response) => Readable.from(generateBody(() => Promise.all(Array.from({ length: 50 }, writeKey)))).pipe(response),
  oversized_token: (response) => response.send("saved"),
};

/** Returns the status, the body, and the session's cookies as text before the first semicolon. */
async function sendRequest(context, handler, { cookie = "", ...options } = {}) {
  const application = express().set("env", "test").use(createSessionMiddleware(client, options));
  application.use((request, response, next) => {
    session = request.causalkv;
    return handler(response, next);
  });
  const server = application.listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close().closeAllConnections());
  const response = await fetch(`http://127.0.0.1:${server.address().port}`, { headers: { cookie }, redirect: "manual" });
  const headers = response.headers.getSetCookie().filter((header) => header.startsWith("ckv."));
  return { status: response.status, body: await response.text(), cookies: headers.map((header) => header.split(";")[0]) };
}

for (const [ending, expectedStatus] of ROWS.filter((row) => row[2].includes("node"))) {
  test(`the cookie has the last token after the ending ${ending}`, async (context) => {
    const handler = (response, next) => writeKey().then(() => HANDLERS[ending](response, next));
    const cookieAttributes = `Path=/${"x".repeat(ending === "oversized_token" ? 4096 : 0)}`;

    const { status, body, cookies } = await sendRequest(context, handler, { cookieAttributes });

    assert.equal(status, Number(expectedStatus));
    assert.equal(body.length === 3_000_000, ["write_in_stream", "many_writes"].includes(ending));
    if (ending === "oversized_token") {
      assert.deepEqual(cookies, []);
      assert.match(body, /TOO_MANY_DEPENDENCIES \(retryable, indeterminate\)/);
    } else {
      assert.deepEqual(
        cookies.map((cookie) => cookie.split("=")[1]),
        [session.exportToken()],
      );
    }
  });
}

test("the cookie is short after many writes", async (context) => {
  const writeKeys = () => session.redis.mSet(Array.from({ length: 50 }, () => [`tests/${randomUUID()}`, "1"]));
  const handler = (response) => writeKeys().then(() => response.end());
  // On a slow machine, the wait for replication can end first.
  for (let attemptCount = 1; (await sendRequest(context, handler)).cookies[0].length >= 300; attemptCount++) {
    assert.ok(attemptCount < 20, "the cookie stays long");
  }
});

test("sets few cookies when a command fails beside 300 others", async (context) => {
  const settledKeys = [];
  let keysAtError;
  let writes;
  const { cookies } = await sendRequest(context, async (response) => {
    const keys = Array.from({ length: 300 }, () => `tests/${randomUUID()}`);
    writes = keys.map((key) => session.redis.set(key, "1").then(() => settledKeys.push(key)));
    await writes[150];
    await assert.rejects(session.redis.get("tests@unknown/1"));
    keysAtError = [...settledKeys];
    response.end();
  });
  await Promise.all(writes);

  assert.ok(cookies.join("; ").length <= 4096);
  const resumed = client.openSession(cookies.map((cookie) => cookie.split("=")[1]).join("."));
  assert.deepEqual(new Set(await resumed.redis.mGet(keysAtError)), new Set(["1"]));
});

test("a response has ended as soon as its handler ends it", async (context) => {
  const { status, body } = await sendRequest(context, async (response) => {
    await Promise.all(Array.from({ length: 20 }, writeKey));
    response.end("saved");
    if (!response.writableEnded) {
      response.statusCode = 404;
    }
  });

  assert.deepEqual([status, body], [200, "saved"]);
});

test("a response that expires a cookie sets the one that covers it", async (context) => {
  const [cookie] = (await sendRequest(context, (response) => writeKey().then(() => response.end()))).cookies;
  const mergeTokens = (response) => session.redis.sendCommand(["PING"]).then(() => response.end());

  assert.deepEqual((await sendRequest(context, mergeTokens, { cookie })).cookies, []);
  assert.deepEqual((await sendRequest(context, mergeTokens, { cookie: `${cookie}; ckv.other=corrupt` })).cookies, [cookie, "ckv.other="]);
});
