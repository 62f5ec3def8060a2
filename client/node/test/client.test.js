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

/** Forwards to the first node. It falls silent at the first command that contains "hold", which it keeps. */
class HoldingProxy {
  callCount = 0;
  isSilent = false;
  onHold = async () => {};
  server = createServer((client) => {
    const node = connect(PORTS[0], "127.0.0.1");
    this.forwardData(client, node);
    this.forwardData(node, client);
  });

  forwardData(source, destination) {
    source.on("error", () => {}).on("close", () => destination.destroy());
    source.on("data", (data) => {
      this.callCount += data.includes("RUN");
      if (data.includes("hold") && !this.heldCommand) {
        this.heldCommand = data;
        this.holdResult = this.onHold().then(() => {
          this.isSilent = true;
        });
      } else if (!this.isSilent) {
        destination.write(data);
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
  const proxy = new HoldingProxy();
  await once(proxy.server.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.server.close());
  const client = createClient(context, { urls: [`redis://127.0.0.1:${proxy.server.address().port}`], fallbackUrls: URLS.slice(1) });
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

test("an unanswered transaction is indeterminate, and loses to a later write", async (context) => {
  const { proxy, session, direct, key, readLatest } = await createFixture(context);
  await assert.rejects(session.redis.getSet(key, "hold"), { isIndeterminate: true });
  assert.equal(await readLatest(), null);
  await direct.redis.set(key, "later");

  await proxy.deliverHeldCommand();

  assert.equal(await readLatest(), "later");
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
