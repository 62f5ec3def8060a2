import type { RedisArgument } from "redis";

export type Command = readonly RedisArgument[];

const READ_NAMES = new Set(
  `GET MGET GETRANGE STRLEN HGET HMGET HGETALL HKEYS HVALS HLEN HEXISTS HSTRLEN HSCAN HRANGE EXISTS TOUCH TYPE KEYS SCAN
  TTL PTTL EXPIRETIME PEXPIRETIME FEED PING ECHO TIME INFO SESSION MULTI EXEC`.split(/\s+/),
);

const PLAIN_WRITE_NAMES = new Set("SETEX PSETEX MSET DEL UNLINK HSET HMSET HDEL".split(" "));
const TRANSACTION_OPTIONS = new Set("NX XX IFEQ GET KEEPTTL".split(" "));

/** It exceeds the 1 KiB of a key together with its longest keyspace and home. */
const MAX_KEY_BYTES = 2048;

export function mayWrite(commands: Command[]): boolean {
  return commands.some((command) => !READ_NAMES.has(String(command[0]).toUpperCase()));
}

/** Returns whether a node would probably refuse to repeat the commands. The result affects only how long their reply is awaited. */
export function mayBeTransaction(commands: Command[]): boolean {
  return commands.some((command) => {
    const name = String(command[0]).toUpperCase();
    return name === "SET"
      ? command.slice(3).some((option) => TRANSACTION_OPTIONS.has(String(option).toUpperCase()))
      : !READ_NAMES.has(name) && !PLAIN_WRITE_NAMES.has(name);
  });
}

/** Returns the names of the commands and their first key, which together determine what they can wait for at a node. */
export function classifyCommands(commands: Command[]): { names: string; key: string } {
  const names = commands.map((command) => String(command[0]).toUpperCase());
  const index = names[0] === "MULTI" ? 1 : 0;
  const key = commands[index]?.[names[index]?.startsWith("EVAL") ? 3 : 1] ?? "";
  return { names: [...new Set(names)].join(" "), key: key.length > MAX_KEY_BYTES ? "" : String(key) };
}

/** Returns the arguments of SESSION RUN from the token on. */
export function listArguments(tokens: string[], commands: Command[]): RedisArgument[] {
  return [tokens.join("."), ...commands.flatMap((command) => [String(command.length), ...command])];
}

/** As `listArguments`, with empty text for each argument that is too long for a key. No count depends on a value. */
export function listPrepareArguments(tokens: string[], commands: Command[]): RedisArgument[] {
  return listArguments(
    tokens,
    commands.map((command) => command.map((argument) => (argument.length > MAX_KEY_BYTES ? "" : argument))),
  );
}
