// Usage: node node-redis.mjs URL. NODE_EXTRA_CA_CERTS names the certificate authority of a rediss: URL.
import assert from "node:assert/strict";
import { createClient } from "redis";

for (const options of [{}, { RESP: 2 }, { RESP: 3 }]) {
  const client = await createClient({ url: process.argv[2], ...options }).connect();
  const value = `v${Math.random()}`;
  assert.equal(await client.set("carts/node", value), "OK");
  assert.deepEqual(await Promise.all([client.get("carts/node"), client.get("carts/absent")]), [value, null]);
  await client.hSet("carts/node-hash", { bicycle: value, helmet: "2" });
  assert.deepEqual({ ...(await client.hGetAll("carts/node-hash")) }, { bicycle: value, helmet: "2" });
  const fields = [];
  for await (const page of client.hScanIterator("carts/node-hash", { COUNT: 1 })) {
    fields.push(...page.map((entry) => entry.field));
  }
  assert.deepEqual(fields, ["bicycle", "helmet"]);
  assert.equal(await client.sendCommand(["SESSION", "IMPORT", await client.sendCommand(["SESSION", "EXPORT"])]), "OK");
  const [token, replies] = await client.sendCommand(["SESSION", "RUN", "", "3", "SET", "carts/node-run", value, "2", "INCR", "carts/node-run"]);
  assert.match(replies[1].message, /not an integer/);
  assert.deepEqual((await client.sendCommand(["SESSION", "RUN", token, "2", "GET", "carts/node-run"]))[1], [value]);
  const counterKey = `carts/node-count-${value}`;
  assert.deepEqual(await client.multi().incr(counterKey).expire(counterKey, 60).exec(), [1, 1]);
  await client.close();
}
