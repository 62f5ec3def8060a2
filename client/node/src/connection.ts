import { checkServerIdentity, type ConnectionOptions as TlsOptions } from "node:tls";
import { createClient, type RedisArgument, type RedisClientOptions, type TypeMapping } from "redis";
import { CausalKvError, convertError } from "./errors.js";

const HANDSHAKE_TIMEOUT_MILLISECONDS = 3000;

/** It never connects. `createClient` builds a class whenever its options differ from the last call's, which takes about 60 ms. */
const TEMPLATE = createClient({ RESP: 2 });

/** Options of node-redis, such as the certificate authority in `socket`. */
export type ConnectionOptions = Pick<RedisClientOptions, "socket" | "username" | "password" | "name">;

/** Throws if a password would be sent without TLS, or if an option would disable a check of the certificate. */
export function checkConnectionOptions(url: string, { socket, username, password, ...others }: ConnectionOptions): void {
  if (!URL.canParse(url) || !/^rediss?:$/.test(new URL(url).protocol)) {
    throw new TypeError("each URL must have the form redis[s]://[user:password@]host:port");
  }
  const parsed = new URL(url);
  if (parsed.protocol === "redis:" && (parsed.username || parsed.password || username || password || "credentialsProvider" in others)) {
    throw new TypeError("the user and password would be sent in cleartext; enable TLS with a rediss:// URL and socket.ca");
  }
  // The error of node-redis would quote the URL with its password.
  if (socket?.tls !== undefined && socket.tls !== (parsed.protocol === "rediss:")) {
    throw new TypeError(`socket.tls=${socket.tls} contradicts a URL of the scheme ${parsed.protocol}`);
  }
  const tlsOptions = (socket ?? {}) as TlsOptions;
  if (!(tlsOptions.rejectUnauthorized ?? true) || tlsOptions.checkServerIdentity) {
    throw new TypeError("socket.rejectUnauthorized and socket.checkServerIdentity cannot replace the checks of a node's certificate");
  }
}

/** One connection, which never reconnects, so node-redis never repeats a command. Its methods reject with a CausalKvError. */
export class Connection {
  pendingCount = 0;
  readonly ready: Promise<void>;
  readonly #client;

  constructor(url: string, options: ConnectionOptions) {
    // The default of rejectUnauthorized depends on the environment.
    const socket = { ...options.socket, rejectUnauthorized: true, checkServerIdentity, reconnectStrategy: false as const };
    this.#client = TEMPLATE.duplicate({ ...options, url, socket, disableClientInfo: true, disableOfflineQueue: true });
    // Pending commands report the error.
    this.#client.on("error", () => this.close());
    this.ready = this.#connect();
  }

  get isOpen(): boolean {
    return this.#client.isOpen;
  }

  async sendCommand(command: RedisArgument[], typeMapping?: TypeMapping): Promise<unknown> {
    this.pendingCount++;
    try {
      await this.ready;
      const wasSent = this.#client.isReady;
      return await this.#client.sendCommand(command, { typeMapping }).catch((error: unknown) => {
        throw convertError(error, wasSent);
      });
    } finally {
      this.pendingCount--;
    }
  }

  close(): void {
    if (this.#client.isOpen) {
      this.#client.destroy();
    }
  }

  async #connect(): Promise<void> {
    let timer: NodeJS.Timeout | undefined;
    const timeout = new Promise<never>((_, reject) => {
      timer = setTimeout(reject, HANDSHAKE_TIMEOUT_MILLISECONDS, new CausalKvError("UNREACHABLE", "the handshake timed out", true));
    });
    try {
      await Promise.race([this.#client.connect(), timeout]);
    } catch (error) {
      this.close();
      throw convertError(error);
    } finally {
      clearTimeout(timer);
    }
  }
}
