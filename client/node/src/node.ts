import { Connection, type ConnectionOptions, checkConnectionOptions } from "./connection.js";
import { CausalKvError } from "./errors.js";
import { Pool } from "./pool.js";

/** The longest round trip of a usable node. */
export const PROBE_MILLISECONDS = 500;

const PROBE_TIMEOUT_MILLISECONDS = 2000;
const MIN_MICROS_PER_MILLISECOND = 999;

export interface Probe {
  readonly startTime: number;
  readonly result: Promise<Node>;
}

/** The connections to one node, and its probes. */
export class Node {
  readonly pool: Pool;
  readonly #createConnection: () => Connection;
  #probeConnection: Connection | undefined;
  #probe: Probe | undefined;
  #answerTime = Number.NEGATIVE_INFINITY;
  #answerMicros = 0;

  constructor(url: string, options: ConnectionOptions) {
    checkConnectionOptions(url, options);
    this.#createConnection = () => new Connection(url, options);
    this.pool = new Pool(this.#createConnection);
  }

  /** Returns the milliseconds since the last successful probe. */
  getProbeAge(): number {
    return performance.now() - this.#answerTime;
  }

  /** Returns a lower bound of the cluster time. A probe must have succeeded. */
  estimateTimeMicros(): number {
    return this.#answerMicros + Math.floor(this.getProbeAge() * MIN_MICROS_PER_MILLISECOND);
  }

  /** Asks the node for the time, unless a probe is in progress. Only a node that can serve requests answers. */
  startProbe(): Probe {
    this.#probe ??= {
      startTime: performance.now(),
      result: this.#runProbe().finally(() => {
        this.#probe = undefined;
      }),
    };
    return this.#probe;
  }

  /** Fails the pending commands and the probe. Later ones open new connections. */
  closeConnections(): void {
    this.pool.closeConnections();
    this.#probeConnection?.close();
  }

  async #runProbe(): Promise<Node> {
    const connection = this.#probeConnection?.isOpen ? this.#probeConnection : this.#createConnection();
    this.#probeConnection = connection;
    await connection.ready;
    const timer = setTimeout(() => connection.close(), PROBE_TIMEOUT_MILLISECONDS);
    const sendTime = performance.now();
    const timeMicros = await connection.sendCommand(["SESSION", "TIME"]).finally(() => clearTimeout(timer));
    const replyTime = performance.now();
    if (replyTime - sendTime > PROBE_MILLISECONDS) {
      throw new CausalKvError("UNREACHABLE", `the node took ${Math.round(replyTime - sendTime)} ms to answer SESSION TIME`, true);
    }
    this.#answerTime = replyTime;
    this.#answerMicros = Number(timeMicros);
    return this;
  }
}
