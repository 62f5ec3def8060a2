import type { ConnectionOptions } from "./connection.js";
import { Node } from "./node.js";
import { Router } from "./router.js";
import { Session } from "./session.js";

const MAX_TIMEOUT_MILLISECONDS = 20_000;

export interface ClientOptions extends ConnectionOptions {
  /** The redis:// or rediss:// URLs of nodes at the nearest site. */
  urls: readonly string[];
  /** The URLs of nodes at other sites, which are used while none of `urls` is available. */
  fallbackUrls?: readonly string[];
  /** The limit of a command, with its retries. The default is 10,000. */
  timeoutMilliseconds?: number;
}

/** Use one for each process. It connects at its first command. */
export class Client {
  readonly #router: Router;

  constructor({ urls, fallbackUrls = [], timeoutMilliseconds = 10_000, ...connectionOptions }: ClientOptions) {
    if (!Array.isArray(urls) || urls.length === 0 || !Array.isArray(fallbackUrls)) {
      throw new TypeError("urls and fallbackUrls must be arrays of URLs, and urls must not be empty");
    }
    if (!(timeoutMilliseconds > 0 && timeoutMilliseconds <= MAX_TIMEOUT_MILLISECONDS)) {
      throw new RangeError(`timeoutMilliseconds=${timeoutMilliseconds} is outside (0, ${MAX_TIMEOUT_MILLISECONDS}]`);
    }
    const createNode = (url: string) => new Node(url, connectionOptions);
    this.#router = new Router(urls.map(createNode), fallbackUrls.map(createNode), timeoutMilliseconds);
  }

  /**
   * Returns a new session, or continues that of `token`. It sends nothing. With `discardInvalidTokens`, the session continues
   * without a corrupt or foreign token, in place of failing each command.
   */
  openSession(token = "", { discardInvalidTokens = false } = {}): Session {
    return new Session(this.#router, token, discardInvalidTokens);
  }

  /** Closes the connections. Commands in progress fail. */
  close(): void {
    this.#router.close();
  }
}
