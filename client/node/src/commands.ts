import { createClient, type TypeMapping } from "redis";
import type { Command } from "./calls.js";

/** It never connects. Its methods encode the arguments and convert the replies. */
const TEMPLATE = createClient({ RESP: 2 });

/** The methods of node-redis that run in a session. */
// biome-ignore format: one name a line would be harder to read
export type Commands = Pick<
  typeof TEMPLATE,
  | "get" | "mGet" | "getRange" | "strLen" | "set" | "setEx" | "pSetEx" | "setNX" | "mSet" | "getSet" | "getDel" | "getEx"
  | "incr" | "incrBy" | "incrByFloat" | "decr" | "decrBy"
  | "hGet" | "hmGet" | "hGetAll" | "hKeys" | "hVals" | "hLen" | "hExists" | "hStrLen" | "hScan" | "hScanIterator"
  | "hSet" | "hSetNX" | "hDel" | "hIncrBy" | "hIncrByFloat"
  | "del" | "unlink" | "exists" | "type" | "keys" | "scan" | "scanIterator"
  | "expire" | "pExpire" | "expireAt" | "pExpireAt" | "persist" | "ttl" | "pTTL" | "expireTime" | "pExpireTime"
  | "multi" | "sendCommand"
>;

type Transform = (reply: unknown, preserved: unknown) => unknown;

/**
 * Returns the methods, which pass their commands to `runCommands`. node-redis has no public hook for that, so this replaces the
 * internal methods through which they all go, and package.json pins its minor version.
 */
export function createCommands(runCommands: (commands: Command[], typeMapping?: TypeMapping) => Promise<unknown>): Commands {
  return Object.assign(Object.create(TEMPLATE), {
    _self: {
      async _executeCommand(
        _command: unknown,
        parser: { redisArgs: Command; preserve: unknown },
        _options: unknown,
        transform?: Transform,
      ) {
        const reply = await runCommands([parser.redisArgs]);
        return transform ? transform(reply, parser.preserve) : reply;
      },
    },
    _executeMulti: (queued: { args: Command }[]) => runCommands([["MULTI"], ...queued.map(({ args }) => args), ["EXEC"]]),
    _executePipeline: () =>
      Promise.reject(new TypeError("a session has no pipelines; use exec(), or Promise.all for independent commands")),
    sendCommand: (command: Command, options?: { typeMapping?: TypeMapping }) => runCommands([command], options?.typeMapping),
  });
}
