// Needs the installed package. A scripted node decides when each call is answered.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createRequire } from "node:module";
import { createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "causalkv";

/** Answers in order on each connection. A token lists the numbers of the writes that it covers, and a merge is their union. */
class ScriptedNode {
  calls = [];
  writeCount = 0;
  beforeReply = async () => {};

  async start(context, options) {
    const server = createServer((socket) => this.serveConnection(socket));
    await once(server.listen(0, "127.0.0.1"), "listening");
    const client = new Client({ urls: [`redis://127.0.0.1:${server.address().port}`], timeoutMilliseconds: 20_000, ...options });
    context.after(() => client.close());
    context.after(() => server.close());
    return client;
  }

  serveConnection(socket) {
    let lines = [""];
    let lastWrite = Promise.resolve();
    socket.on("error", () => {});
    socket.setNoDelay().on("data", (data) => {
      lines = lines.concat((lines.pop() + data).split("\r\n"));
      while (lines.length > 2 * Number(lines[0].slice(1)) + 1) {
        const request = lines.splice(0, 2 * Number(lines[0].slice(1)) + 1);
        const reply = this.createReply(request.filter((_, index) => index > 0 && index % 2 === 0));
        lastWrite = lastWrite.then(async () => socket.write(await reply));
      }
    });
  }

  async createReply([, subcommand, ...rest]) {
    if (subcommand !== "RUN") {
      return subcommand === "TIME" ? ":1\r\n" : "*3\r\n:1\r\n$-1\r\n$-1\r\n";
    }
    const [token, , name, key] = rest.slice(rest[0] === "AT" ? (rest[2] === "REPEATED" ? 3 : 2) : 0);
    const call = { name, key, tokens: token.split(".").filter(Boolean) };
    this.calls.push(call);
    await this.beforeReply(call);
    const writes = new Set([...listWrites(token), ...(name === "SET" ? [String(++this.writeCount)] : [])]);
    return `*2\r\n+${[...writes].join("-") || "0"}\r\n*1\r\n+${this.writeCount}\r\n`;
  }

  /** Holds the replies to the calls that `isHeld` selects, and returns the function that releases them. */
  holdReplies(isHeld) {
    let releaseReplies;
    const released = new Promise((resolve) => {
      releaseReplies = resolve;
    });
    this.beforeReply = (call) => isHeld(call) && released;
    return releaseReplies;
  }
}

const listWrites = (token) => token.split(/[.-]/).filter(Boolean);
const runInParallel = (count, runTask) => Promise.all(Array.from({ length: count }, (_, index) => runTask(index)));

async function waitUntil(isSatisfied) {
  for (const deadline = Date.now() + 60_000; !isSatisfied(); await sleep(5)) {
    assert.ok(Date.now() < deadline, `timed out waiting for ${isSatisfied}`);
  }
}

test("a running command does not undo a discard", async (context) => {
  const node = new ScriptedNode();
  const session = (await node.start(context)).openSession("1000");
  node.beforeReply = () => session.discardToken();

  await session.redis.get("key");

  assert.equal(session.exportToken(), "");
});

test("workers of one session send few tokens, which cover all earlier writes", async (context) => {
  const node = new ScriptedNode();
  const session = (await node.start(context)).openSession();
  const settledWrites = [];
  const expectedCounts = new Map();

  await runInParallel(40, async (worker) => {
    for (let round = 0; round < 5; round++) {
      expectedCounts.set(`${worker}-${round}`, settledWrites.length);
      settledWrites.push(await session.redis.set(`${worker}-${round}`, "1"));
    }
  });

  for (const { key, tokens } of node.calls.filter(({ name }) => name === "SET")) {
    const covered = new Set(listWrites(tokens.join(".")));
    assert.ok(tokens.length <= 8, `a write carried ${tokens.length} tokens`);
    assert.ok(settledWrites.slice(0, expectedCounts.get(key)).every((write) => covered.has(write)));
  }
  assert.equal(listWrites(session.exportToken()).length, 200);
});

test("commands share a merge, and one that begins during it gets the next", async (context) => {
  const node = new ScriptedNode();
  const session = (await node.start(context)).openSession(Array.from({ length: 20 }, (_, index) => index + 1).join("."));
  const releaseReplies = node.holdReplies(({ name }) => name === "PING");
  const earlyReads = runInParallel(10, () => session.redis.get("early"));
  await waitUntil(() => node.calls.length > 0);
  session.importToken("1000");
  const lateRead = session.redis.get("late");
  releaseReplies();

  await Promise.all([earlyReads, lateRead]);

  assert.equal(node.calls.filter(({ tokens }) => tokens.length >= 20).length, 1);
  assert.ok(listWrites(node.calls.find(({ key }) => key === "late").tokens.join(".")).includes("1000"));
});

test("the merges of a command count towards its timeout", async (context) => {
  const node = new ScriptedNode();
  const client = await node.start(context, { timeoutMilliseconds: 1000 });
  const session = client.openSession(Array.from({ length: 1000 }, (_, index) => index + 1).join("."));
  node.beforeReply = () => sleep(400);

  await assert.rejects(session.redis.set("key", "1"), { isRetryable: true, isIndeterminate: false });
});

for (const [slowCount, keyCount] of [
  [100, 100],
  [1000, 1],
]) {
  test(`slow scripts delay no command on another key: slowCount=${slowCount}, keyCount=${keyCount}`, async (context) => {
    const node = new ScriptedNode();
    const client = await node.start(context);
    const runScript = (key) => client.openSession().redis.sendCommand(["EVAL", key.split("-")[0], "1", key]);
    const releaseReplies = node.holdReplies(({ key }) => key === "slow");
    const slowScripts = runInParallel(slowCount, (index) => runScript(`slow-${index % keyCount}`));
    await waitUntil(() => node.calls.length >= slowCount);

    await Promise.all([client.openSession().redis.get("other"), runScript("other")]);

    releaseReplies();
    await slowScripts;
  });
}

test("a timeout fails no other command of its connection", async (context) => {
  const node = new ScriptedNode();
  const client = await node.start(context, { timeoutMilliseconds: 3000 });
  const releaseReplies = node.holdReplies(() => true);
  const readKeys = () => runInParallel(40, () => client.openSession().redis.get("key").catch(String));
  const earlyReads = readKeys();
  await sleep(1500);
  const lateReads = readKeys();
  await earlyReads;
  releaseReplies();

  // On a slow machine they can time out too, but they are never disconnected and repeated.
  await lateReads;

  assert.ok(node.calls.length <= 80, `the node received ${node.calls.length} calls`);
});

test("late commands share one probe and one timer", async (context) => {
  const node = new ScriptedNode();
  const client = await node.start(context);
  const releaseReplies = node.holdReplies(() => true);
  const intervalSpy = context.mock.method(globalThis, "setInterval");
  const reads = runInParallel(300, () => client.openSession().redis.get("key"));
  await waitUntil(() => node.calls.length >= 300);
  const timeoutSpy = context.mock.method(globalThis, "setTimeout");

  await sleep(600);

  assert.equal(intervalSpy.mock.callCount(), 1);
  assert.ok(timeoutSpy.mock.callCount() < 100, `${timeoutSpy.mock.callCount()} timers were started`);
  releaseReplies();
  await reads;
});

test("a pool bounds its connections and its queue, and a queued call has no effect", async () => {
  const { Pool } = await import(new URL("pool.js", import.meta.resolve("causalkv")));
  let connectionCount = 0;
  const pool = new Pool(() => {
    connectionCount++;
    const connection = { ready: Promise.resolve() };
    const closed = new Promise((resolve) => Object.assign(connection, { close: resolve }));
    return Object.assign(connection, { sendCommand: () => closed });
  });
  const sendCall = (key, deadline = Number.POSITIVE_INFINITY) => pool.sendCall({ arguments: [], kind: "RUN SET", key, deadline });
  const sendCalls = (count) => Array.from({ length: count }, (_, index) => sendCall(String(index)).catch(() => {}));
  sendCalls(300);
  await waitUntil(() => connectionCount >= 256);

  await assert.rejects(sendCall("late", 0), { code: "TIMEOUT", isIndeterminate: false });
  sendCalls(65_536);
  await assert.rejects(sendCall("excess"), { code: "OVERLOADED", isRetryable: true, isIndeterminate: false });

  assert.equal(connectionCount, 256);
  pool.closeConnections();
});

test("a call times out on a closed connection whose handshake continues", async () => {
  const { Pool } = await import(new URL("pool.js", import.meta.resolve("causalkv")));
  const pool = new Pool(() => ({ ready: new Promise(() => {}), sendCommand: () => new Promise(() => {}), close() {} }));
  const reply = pool.sendCall({ arguments: [], kind: "RUN GET", key: "key", deadline: performance.now() });

  pool.closeConnections();

  await assert.rejects(reply, { code: "TIMEOUT" });
});

test("a new connection builds no class of node-redis", async (context) => {
  const { RedisClient } = createRequire(import.meta.resolve("causalkv"))("redis");
  const factorySpy = context.mock.method(RedisClient, "factory");
  const client = await new ScriptedNode().start(context);

  await client.openSession().redis.get("key");

  assert.equal(factorySpy.mock.callCount(), 0);
});
