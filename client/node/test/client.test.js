// Needs the installed package, and a cluster whose Redis ports are in CAUSALKV_PORTS. testing/libraries/run provides both.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "causalkv";

const PORTS = process.env.CAUSALKV_PORTS.split(" ").map(Number);
const URLS = PORTS.map((port) => `redis://127.0.0.1:${port}`);

/** Forwards to the first node. It falls silent at the first SESSION RUN that contains "hold", which it keeps. */
class HoldingProxy {
  callCount = 0;
  isSilent = false;
  onHold = async () => {};
  convertRequest = async (data) => data;
  convertReply = async (data) => data;
  /** Connections of an earlier generation are reset at their next use. */
  generation = 0;
  server = createServer((client) => {
    const node = connect(PORTS[0], "127.0.0.1");
    this.forwardData(client, node, (data) => this.convertRequest(data));
    this.forwardData(node, client, (data) => this.convertReply(data));
  });

  async start(context) {
    await once(this.server.listen(0, "127.0.0.1"), "listening");
    context.after(() => this.server.close());
    this.url = `redis://127.0.0.1:${this.server.address().port}`;
    return this;
  }

  forwardData(source, destination, convertData) {
    const generation = this.generation;
    let lastWrite = Promise.resolve();
    source.on("error", () => {}).on("close", () => destination.destroy());
    source.on("data", (data) => {
      this.callCount += data.includes("RUN");
      if (generation < this.generation) {
        source.resetAndDestroy();
      } else if (data.includes("RUN") && data.includes("hold") && !this.heldCommand) {
        this.heldCommand = data;
        this.holdResult = this.onHold().then(() => {
          this.isSilent = true;
        });
      } else if (!this.isSilent) {
        lastWrite = lastWrite.then(async () => destination.write(await convertData(data)));
      }
    });
  }

  async deliverHeldCommand() {
    const node = connect(PORTS[0], "127.0.0.1");
    node.write(this.heldCommand);
    assert.match(String(await once(node, "data")), /^\*2/);
    node.destroy();
  }
}

function createClient(context, options) {
  const client = new Client({ timeoutMilliseconds: 20_000, ...options });
  context.after(() => client.close());
  return client;
}

async function createFixture(context) {
  const proxy = await new HoldingProxy().start(context);
  const client = createClient(context, { urls: [proxy.url], fallbackUrls: URLS.slice(1) });
  const session = client.openSession();
  const direct = createClient(context, { urls: URLS.slice(0, 1) }).openSession();
  const key = `tests/${randomUUID()}`;
  // GETEX is a transaction, so it sees every acknowledged write.
  const readLatest = () => direct.redis.sendCommand(["GETEX", key, "PERSIST"]);
  const waitForProxy = async () => {
    for (const callCount = proxy.callCount, deadline = Date.now() + 60_000; proxy.callCount === callCount; await sleep(10)) {
      assert.ok(Date.now() < deadline, "the client has not returned to the proxy");
      await session.redis.get(key);
    }
  };
  await waitForProxy();
  return { proxy, client, session, direct, key, readLatest, waitForProxy };
}

test("converts arguments and replies", async (context) => {
  const { session, key } = await createFixture(context);

  assert.equal(await session.redis.hSet(key, { größe: "L", count: 1 }), 2);
  assert.equal(await session.redis.hIncrBy(key, "count", 2), 3);
  const [deletedCount, fields] = await session.redis.multi().hDel(key, "größe").hGetAll(key).exec();
  assert.deepEqual([deletedCount, { ...fields }], [1, { count: "3" }]);
  await assert.rejects(session.redis.get("tests@unknown/1"), { code: "UNKNOWN_HOME", isRetryable: false });
  await assert.rejects(session.redis.set(key, undefined), TypeError);
});

test("a delayed write loses to a later write", async (context) => {
  const { proxy, session, key, readLatest, waitForProxy } = await createFixture(context);
  await session.redis.set(key, "hold");
  assert.equal(await session.redis.get(key), "hold");
  await session.redis.set(key, "later");

  await proxy.deliverHeldCommand();

  assert.equal(await readLatest(), "later");
  proxy.isSilent = false;
  await waitForProxy();
});

test("a repeated write loses to a write between its attempts", async (context) => {
  const { proxy, session, direct, key, readLatest } = await createFixture(context);
  proxy.onHold = () => proxy.deliverHeldCommand().then(() => direct.redis.set(key, "later"));

  await session.redis.set(key, "hold");

  await proxy.holdResult;
  assert.equal(await readLatest(), "later");
});

test("a transaction is awaited at a node that fails its probes", async (context) => {
  const { proxy, session, direct, key } = await createFixture(context);
  await direct.redis.incr(key);
  proxy.convertRequest = async (data) => {
    if (data.includes("RUN") && data.includes("INCR")) {
      proxy.convertRequest = async (laterData) => String(laterData).replace("TIME", "NONE");
      await sleep(800);
    }
    return data;
  };

  assert.equal(await session.redis.incr(key), 2);
});

test("an unanswered transaction is indeterminate, and loses to a later write", async (context) => {
  const { proxy, session, direct, key, readLatest } = await createFixture(context);
  await assert.rejects(session.redis.getSet(key, "hold"), { isIndeterminate: true });
  assert.equal(await readLatest(), null);
  await direct.redis.set(key, "later");

  await proxy.deliverHeldCommand();

  assert.equal(await readLatest(), "later");
});

test("a repeated write returns the count from before its first attempt", async (context) => {
  const { proxy, session, direct, key } = await createFixture(context);
  await direct.redis.hSet(key, "hold", 1);
  session.importToken(direct.exportToken());
  proxy.onHold = () => proxy.deliverHeldCommand();

  assert.deepEqual(
    await session.redis
      .multi()
      .hDel(key, "hold")
      .hSet(key, { a: 1, b: "x".repeat(3000) })
      .exec(),
    [1, 2],
  );
  await proxy.holdResult;
});

/** Replaces the count 1 of a SESSION RUN with the reply of a node whose read for it has failed. */
function failCountRead(reply) {
  return String(reply).replace("*1\r\n:1\r\n", "*1\r\n-COUNT_UNKNOWN (permanent, indeterminate) the write has taken effect\r\n");
}

test("a write with an unknown count is sent once, and stays in the token", async (context) => {
  const proxy = await new HoldingProxy().start(context);
  const session = createClient(context, { urls: [proxy.url] }).openSession();
  const key = `tests/${randomUUID()}`;
  const replies = [];
  proxy.convertReply = async (data) => replies.push(data) && failCountRead(data);
  // SESSION PREPARE returns no count for a read, as after a failed read.
  proxy.convertRequest = async (data) => (data.includes("PREPARE") ? String(data).replace("HSET", "MGET") : data);

  await assert.rejects(session.redis.hSet(key, "a", "1"), { code: "COUNT_UNKNOWN", isRetryable: false, isIndeterminate: true });

  assert.equal(proxy.callCount, 1);
  assert.ok(replies.join("").includes(`\n${session.exportToken()}\r\n*1\r\n:1\r\n`));
  assert.equal(await session.redis.hGet(key, "a"), "1");
});

test("returns the prepared count if the second read fails", async (context) => {
  const proxy = await new HoldingProxy().start(context);
  const session = createClient(context, { urls: [proxy.url] }).openSession();
  proxy.convertReply = async (data) => failCountRead(data);

  assert.equal(await session.redis.hSet(`tests/${randomUUID()}`, "a", "1"), 1);
});

test("a write carries the token of its count, and counts the longest key", async (context) => {
  const { proxy } = await createFixture(context);
  const key = `tests@site1/${randomUUID().padEnd(1024, "x")}`;
  const client = createClient(context, { urls: [proxy.url] });
  const session = client.openSession();
  await session.redis.set(key, "1");
  assert.equal(await session.redis.del(key), 1);
  const requests = [];
  proxy.convertRequest = async (data) => requests.push(String(data)) && data;

  await client.openSession().redis.del(key);

  assert.ok(!requests.find((request) => request.includes("RUN")).includes("$0\r\n"));
});

test("a write has no time from before its call", async (context) => {
  const { proxy, direct, key } = await createFixture(context);
  proxy.convertReply = (data) => sleep(100, data);
  const session = createClient(context, { urls: [proxy.url] }).openSession();
  await session.redis.get(key);
  await direct.redis.pSetEx(key, 100_000, "earlier");
  const earlierExpiry = await direct.redis.pExpireTime(key);

  await session.redis.pSetEx(key, 100_000, "later");

  direct.importToken(session.exportToken());
  assert.equal(await direct.redis.get(key), "later");
  assert.ok((await direct.redis.pExpireTime(key)) >= earlierExpiry);
});

test("writes through a node of release 0.4.0", async (context) => {
  const { proxy, key } = await createFixture(context);
  proxy.convertRequest = async (data) => String(data).replace("PREPARE", "UNKNOWN");

  assert.equal(
    await createClient(context, { urls: [proxy.url] })
      .openSession()
      .redis.hSet(key, "a", 1),
    1,
  );
});

test("returns to the local node while replies are late", async (context) => {
  const [local, fallback] = [await new HoldingProxy().start(context), await new HoldingProxy().start(context)];
  fallback.convertRequest = (data) => sleep(data.includes("RUN") ? 600 : 0, data);
  local.isSilent = true;
  const session = createClient(context, { urls: [local.url], fallbackUrls: [fallback.url] }).openSession();
  // The probes that are in progress time out.
  for (let count = 0; count < 5; count++) {
    await session.redis.get("key");
  }

  local.isSilent = false;

  for (const deadline = Date.now() + 60_000; local.callCount === 0; await session.redis.get("key")) {
    assert.ok(Date.now() < deadline, "the client has not returned to the local node");
  }
});

test("replaces all connections after a reboot of the host", async (context) => {
  const proxy = await new HoldingProxy().start(context);
  const client = createClient(context, { urls: [proxy.url] });
  await Promise.all(Array.from({ length: 8 }, () => client.openSession().redis.get("key")));

  proxy.generation++;

  assert.equal(await client.openSession().redis.get("key"), null);
});

test("discards a token that is a keyword", async (context) => {
  const { client, key } = await createFixture(context);
  for (const token of ["REPEATED", "at"]) {
    assert.equal(await client.openSession(token, { discardInvalidTokens: true }).redis.set(key, "1"), "OK");
    assert.equal(await client.openSession(token, { discardInvalidTokens: true }).redis.get(`${key}-absent`), null);
  }
});

test("parallel commands end with one token", async (context) => {
  const { direct, key } = await createFixture(context);
  const keys = Array.from({ length: 300 }, (_, index) => `${key}-${index}`);

  await Promise.all(keys.map((each) => direct.redis.set(each, "1")));

  assert.doesNotMatch(direct.exportToken(), /\./);
  const resumed = createClient(context, { urls: URLS.slice(2) }).openSession(direct.exportToken());
  assert.deepEqual(new Set(await resumed.redis.mGet(keys)), new Set(["1"]));
});

test("refuses an invalid token unless told to discard it", async (context) => {
  const { client, session, key } = await createFixture(context);
  await session.redis.set(key, "1");
  const token = `corrupt.${session.exportToken()}`;

  await assert.rejects(client.openSession(token).redis.get(key), { code: "TOKEN_INVALID" });
  assert.equal(await client.openSession(token, { discardInvalidTokens: true }).redis.get(key), "1");
});

test("a write without a node is rejected", async (context) => {
  const server = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close());
  const client = createClient(context, { urls: [`redis://127.0.0.1:${server.address().port}`], timeoutMilliseconds: 300 });

  await assert.rejects(client.openSession().redis.set("key", "1"), { code: "UNREACHABLE", isRetryable: true, isIndeterminate: false });
});
