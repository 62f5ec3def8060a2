import type { TypeMapping } from "redis";
import { type Command, mayWrite } from "./calls.js";
import { CausalPast } from "./causal-past.js";
import { type Commands, createCommands } from "./commands.js";
import type { CausalKvError } from "./errors.js";
import type { Router } from "./router.js";

/** The causal past of one user. A command is ordered after those that settled before it began. */
export class Session {
  /** Its commands reject with a CausalKvError. */
  readonly redis: Commands;
  /**
   * Runs before each command settles. An error that it returns replaces the command's result.
   *
   * @internal
   */
  beforeSettle: ((isWrite: boolean, deadline: number) => Promise<CausalKvError | undefined>) | undefined;
  readonly #router: Router;
  readonly #discardsInvalidTokens: boolean;
  #past: CausalPast;

  constructor(router: Router, token: string, discardsInvalidTokens: boolean) {
    this.#router = router;
    this.#discardsInvalidTokens = discardsInvalidTokens;
    this.#past = new CausalPast(router, discardsInvalidTokens);
    this.importToken(token);
    this.redis = createCommands((commands, typeMapping) => this.#runCommands(commands, typeMapping));
  }

  /** Returns URL-safe text that continues the session in any process and at any site. Export it after a failure too. */
  exportToken(): string {
    return this.#past.listTokens().join(".");
  }

  /** Adds the causal past of `token`. The next command verifies it. */
  importToken(token: string): void {
    this.#past.addTokens(token.split(".").filter(Boolean));
  }

  /** Starts a new session, as the error DATA_LOST requires after an operator has accepted the loss. Running commands stay in the old one. */
  discardToken(): void {
    this.#past = new CausalPast(this.#router, this.#discardsInvalidTokens);
  }

  /**
   * Merges the present tokens into a short one, and returns that.
   *
   * @internal
   */
  async compactToken(deadline: number): Promise<string> {
    return (await this.#past.compactTokens(deadline)).join(".");
  }

  async #runCommands(commands: Command[], typeMapping?: TypeMapping): Promise<unknown> {
    if (!commands.every((command) => command.every((argument) => typeof argument === "string" || Buffer.isBuffer(argument)))) {
      throw new TypeError("each argument of a command must be a string or a Buffer");
    }
    if (String(commands[0]?.[0]).toUpperCase() === "WATCH") {
      throw new TypeError("WATCH is not supported, because sessions share connections");
    }
    const deadline = this.#router.createDeadline();
    let reply: unknown;
    try {
      reply = await this.#past.runCommands(commands, deadline, typeMapping);
    } catch (error) {
      await this.beforeSettle?.(mayWrite(commands), deadline);
      throw error;
    }
    const refusal = await this.beforeSettle?.(mayWrite(commands), deadline);
    if (refusal) {
      throw refusal;
    }
    return reply;
  }
}
