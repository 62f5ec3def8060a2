// An Express shop. Arguments: the Redis URL of its site, and those of the other sites. It prints its port.
import type { AddressInfo } from "node:net";
import { Client, createSessionMiddleware } from "causalkv";
import express from "express";

const application = express();
application.use(createSessionMiddleware(new Client({ urls: process.argv.slice(2, 3), fallbackUrls: process.argv.slice(3) })));
application.get("/:keyspace/:partition", async (request, response) => {
  const value: string | null = await request.causalkv.redis.get(request.path.slice(1));
  response.send(value ?? "");
});
application.put("/:keyspace/:partition", async (request, response) => {
  await request.causalkv.redis.set(request.path.slice(1), request.url.split("?")[1] ?? "");
  response.end();
});
const server = application.listen(0, "127.0.0.1", () => console.log((server.address() as AddressInfo).port));
