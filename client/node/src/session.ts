import type { TypeMapping } from "redis";
import { type Command, mayWrite } from "./calls.js";
import { type Commands, createCommands } from "./commands.js";
import { CausalKvError } from "./errors.js";
import type { Router } from "./router.js";

const MAX_TOKEN_COUNT = 256;
const INVALID_TOKEN_CODES = new Set(["TOKEN_INVALID", "TOKEN_FROM_FUTURE", "FOREIGN_CLUSTER", "UNSUPPORTED_VERSION"]);

/** The causal past of one user. A command is ordered after those that settled before it began. */
export class Session {
  /** Its commands reject with a CausalKvError. */
  readonly redis: Commands;
  /**
   * Runs before each command settles. An error that it returns replaces the command's result.
   *
   * @internal
   */
  beforeSettle: ((isWrite: boolean) => Promise<CausalKvError | undefined>) | undefined;
  readonly #router: Router;
  readonly #discardsInvalidTokens: boolean;
  readonly #tokens = new Set<string>();
  #runningCount = 0;

  constructor(router: Router, token: string, discardsInvalidTokens: boolean) {
    this.#router = router;
    this.#discardsInvalidTokens = discardsInvalidTokens;
    this.importToken(token);
    this.redis = createCommands((commands, typeMapping) => this.#runCommands(commands, typeMapping));
  }

  /** Returns URL-safe text that continues the session in any process and at any site. Export it after a failure too. */
  exportToken(): string {
    return [...this.#tokens].join(".");
  }

  /** Adds the causal past of `token`. The next command verifies it. */
  importToken(token: string): void {
    this.#replaceTokens([], token.split(".").filter(Boolean));
  }

  /** Starts a new session, as the error DATA_LOST requires after an operator has accepted the loss. */
  discardToken(): void {
    this.#tokens.clear();
  }

  /**
   * Merges the present tokens into a short one, which can take 3 s, and returns that. A node of release 0.4.0 refuses the command, and
   * only merges them.
   *
   * @internal
   */
  async compactToken(): Promise<string> {
    const tokens = [...this.#tokens];
    for (;;) {
      const sentTokens = tokens.splice(0, MAX_TOKEN_COUNT);
      const outcome = await this.#router.runCommands(sentTokens, [["SESSION", "COMPACT"]]);
      this.#replaceTokens(sentTokens, outcome.tokens);
      const isLast = tokens.length === 0 || outcome.tokens === sentTokens;
      tokens.unshift(...outcome.tokens);
      if (isLast) {
        return tokens.join(".");
      }
    }
  }

  async #runCommands(commands: Command[], typeMapping?: TypeMapping): Promise<unknown> {
    if (!commands.every((command) => command.every((argument) => typeof argument === "string" || Buffer.isBuffer(argument)))) {
      throw new TypeError("each argument of a command must be a string or a Buffer");
    }
    if (String(commands[0]?.[0]).toUpperCase() === "WATCH") {
      throw new TypeError("WATCH is not supported, because sessions share connections");
    }
    this.#runningCount++;
    let reply: unknown;
    try {
      while (this.#tokens.size > MAX_TOKEN_COUNT) {
        await this.#sendCommands(this.#listFirstTokens(), [["PING"]]);
      }
      reply = await this.#sendCommands([...this.#tokens], commands, typeMapping);
    } catch (error) {
      this.#runningCount--;
      await this.beforeSettle?.(mayWrite(commands));
      throw error;
    }
    this.#runningCount--;
    await this.#mergeParallelTokens();
    const refusal = await this.beforeSettle?.(mayWrite(commands));
    if (refusal) {
      throw refusal;
    }
    return reply;
  }

  async #sendCommands(tokens: string[], commands: Command[], typeMapping?: TypeMapping): Promise<unknown> {
    const { tokens: newTokens, reply } = await this.#router.runCommands(tokens, commands, typeMapping);
    this.#replaceTokens(tokens, newTokens);
    if (!(reply instanceof CausalKvError)) {
      return reply;
    }
    if (!this.#discardsInvalidTokens || !INVALID_TOKEN_CODES.has(reply.code) || reply.isIndeterminate) {
      throw reply;
    }
    const validity = await Promise.all(tokens.map((token) => this.#verifyToken(token)));
    const validTokens = tokens.filter((_, index) => validity[index]);
    if (validTokens.length === tokens.length) {
      throw reply;
    }
    this.#replaceTokens(tokens, validTokens);
    return this.#sendCommands(validTokens, commands, typeMapping);
  }

  async #verifyToken(token: string): Promise<boolean> {
    const { reply } = await this.#router.runCommands([token], [["PING"]]);
    if (reply instanceof CausalKvError && !INVALID_TOKEN_CODES.has(reply.code)) {
      throw reply;
    }
    return !(reply instanceof CausalKvError);
  }

  /** The last of overlapping commands merges their tokens, to keep the exported one short. A failure keeps them all. */
  async #mergeParallelTokens(): Promise<void> {
    while (this.#runningCount === 0 && this.#tokens.size > 1) {
      const tokens = this.#listFirstTokens();
      const outcome = await this.#router.runCommands(tokens, [["PING"]]);
      if (outcome.reply instanceof CausalKvError) {
        return;
      }
      this.#replaceTokens(tokens, outcome.tokens);
    }
  }

  #listFirstTokens(): string[] {
    return [...this.#tokens].slice(0, MAX_TOKEN_COUNT);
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
