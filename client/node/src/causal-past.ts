import type { TypeMapping } from "redis";
import type { Command } from "./calls.js";
import { CausalKvError } from "./errors.js";
import type { Outcome, Router } from "./router.js";
import { SharedTask } from "./shared-task.js";

/** The limit of SESSION RUN. */
const MAX_MERGE_TOKEN_COUNT = 256;

/** A command waits for a merge rather than make its node decode more tokens. */
const MAX_COMMAND_TOKEN_COUNT = 8;

const INVALID_TOKEN_CODES = new Set(["TOKEN_INVALID", "TOKEN_FROM_FUTURE", "FOREIGN_CLUSTER", "UNSUPPORTED_VERSION"]);

/** The tokens of a session until it discards them. A command keeps the instance that it began with, so it cannot undo a discard. */
export class CausalPast {
  readonly #router: Router;
  readonly #discardsInvalidTokens: boolean;
  readonly #tokens = new Set<string>();
  readonly #merge = new SharedTask((deadline) => this.#mergeTokens(deadline));
  #runningCount = 0;

  constructor(router: Router, discardsInvalidTokens: boolean) {
    this.#router = router;
    this.#discardsInvalidTokens = discardsInvalidTokens;
  }

  listTokens(): string[] {
    return [...this.#tokens];
  }

  addTokens(tokens: string[]): void {
    this.#replaceTokens([], tokens);
  }

  async runCommands(commands: Command[], deadline: number, typeMapping?: TypeMapping): Promise<unknown> {
    this.#runningCount++;
    let reply: unknown;
    try {
      const tokens = this.#tokens.size > MAX_COMMAND_TOKEN_COUNT ? await this.#merge.awaitNextRun(deadline) : this.listTokens();
      ({ reply } = await this.#sendCommands(tokens, commands, deadline, typeMapping));
    } finally {
      this.#runningCount--;
    }
    // The last of overlapping commands merges their tokens, to keep the exported one short. A failure keeps them all.
    if (this.#runningCount === 0 && this.#tokens.size > 1) {
      await this.#merge.awaitNextRun(deadline).catch(() => {});
    }
    return reply;
  }

  /** Merges the present tokens into a short one, which can take 3 s. A node of release 0.4.0 refuses the command, and only merges them. */
  async compactTokens(deadline: number): Promise<string[]> {
    const tokens = this.listTokens();
    for (;;) {
      const sentTokens = tokens.splice(0, MAX_MERGE_TOKEN_COUNT);
      const outcome = await this.#router.runCommands(sentTokens, [["SESSION", "COMPACT"]], deadline);
      this.#replaceTokens(sentTokens, outcome.tokens);
      const isLast = tokens.length === 0 || outcome.tokens === sentTokens;
      tokens.unshift(...outcome.tokens);
      if (isLast) {
        return tokens;
      }
    }
  }

  /** Returns a token that covers the present ones. The session may have newer ones by then. */
  async #mergeTokens(deadline: number): Promise<string[]> {
    const tokens = this.listTokens();
    while (tokens.length > 1) {
      const outcome = await this.#sendCommands(tokens.splice(0, MAX_MERGE_TOKEN_COUNT), [["PING"]], deadline);
      tokens.unshift(...outcome.tokens);
    }
    return tokens;
  }

  /** Rejects if the reply is an error. */
  async #sendCommands(tokens: string[], commands: Command[], deadline: number, typeMapping?: TypeMapping): Promise<Outcome> {
    const outcome = await this.#router.runCommands(tokens, commands, deadline, typeMapping);
    const { reply } = outcome;
    this.#replaceTokens(tokens, outcome.tokens);
    if (!(reply instanceof CausalKvError)) {
      return outcome;
    }
    if (!this.#discardsInvalidTokens || !INVALID_TOKEN_CODES.has(reply.code) || reply.isIndeterminate) {
      throw reply;
    }
    const validity = await Promise.all(tokens.map((token) => this.#verifyToken(token, deadline)));
    const validTokens = tokens.filter((_, index) => validity[index]);
    if (validTokens.length === tokens.length) {
      throw reply;
    }
    this.#replaceTokens(tokens, validTokens);
    return this.#sendCommands(validTokens, commands, deadline, typeMapping);
  }

  async #verifyToken(token: string, deadline: number): Promise<boolean> {
    const { reply } = await this.#router.runCommands([token], [["PING"]], deadline);
    if (reply instanceof CausalKvError && !INVALID_TOKEN_CODES.has(reply.code)) {
      throw reply;
    }
    return !(reply instanceof CausalKvError);
  }

  #replaceTokens(oldTokens: string[], newTokens: string[]): void {
    for (const token of oldTokens) {
      this.#tokens.delete(token);
    }
    for (const token of newTokens) {
      this.#tokens.add(token);
    }
  }
}
