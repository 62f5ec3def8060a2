import { setTimeout as sleep } from "node:timers/promises";
import { ErrorReply, type RedisArgument, type TypeMapping } from "redis";
import { type Command, listArguments, listPrepareArguments, mayWrite } from "./calls.js";
import { CausalKvError, convertError } from "./errors.js";
import { type Node, PROBE_MILLISECONDS } from "./node.js";

/** A node whose reply takes this long is probed. */
const LATE_REPLY_MILLISECONDS = 250;

/** A command can overwrite writes from up to 500 ms after its time, and a node checks for later transactions only after 1 s. */
const INDETERMINATE_MILLISECONDS = 1000;

const MAX_PROBE_AGE_MILLISECONDS = 5000;
const LOCAL_PROBE_INTERVAL_MILLISECONDS = 4000;
const MAX_BACKOFF_MILLISECONDS = 200;

export interface Outcome {
  /** They replace the tokens that were sent. */
  readonly tokens: string[];
  /** The last reply, or a CausalKvError. */
  readonly reply: unknown;
}

/** Chooses the node for each command, and repeats a command at another node if its node fails. */
export class Router {
  readonly #localNodes: Node[];
  readonly #nodes: Node[];
  readonly #timeout: number;
  #boundNode: Node | undefined;
  #localProbeTime = Number.NEGATIVE_INFINITY;
  #isClosed = false;

  constructor(localNodes: Node[], fallbackNodes: Node[], timeoutMilliseconds: number) {
    this.#localNodes = localNodes;
    this.#nodes = [...localNodes, ...fallbackNodes];
    this.#timeout = timeoutMilliseconds;
  }

  /** Runs one command or one MULTI block. An indeterminate error is returned only when no later write can lose to the command. */
  async runCommands(tokens: string[], commands: Command[], typeMapping?: TypeMapping): Promise<Outcome> {
    if (/^(AT|REPEATED)$/i.test(tokens.join("."))) {
      return { tokens, reply: new CausalKvError("TOKEN_INVALID", "token is a keyword of SESSION RUN", false) };
    }
    let callArguments = listArguments(tokens, commands);
    const isWrite = mayWrite(commands);
    const deadline = performance.now() + this.#timeout;
    let mayHaveRun = false;
    let failedNode: Node | undefined;
    let callTime = "";
    let counts: unknown = null;
    let attemptTime = 0;
    const failedAttemptTokens: string[] = [];
    for (let backoff = 5; ; backoff = Math.min(2 * backoff, MAX_BACKOFF_MILLISECONDS)) {
      let node: Node | undefined;
      let isWriteSent = false;
      let failure: CausalKvError;
      try {
        node = await this.#getNode(deadline);
        if (isWrite && !mayHaveRun) {
          const preparation = await this.#prepareWrite(node, listPrepareArguments(tokens, commands), deadline, typeMapping);
          [callTime, counts] = [String(preparation[0]), preparation[1]];
          // The write and the session depend on what was counted, at whichever node the write succeeds.
          callArguments = listArguments(preparation[2] ? [String(preparation[2])] : tokens, commands);
          attemptTime = performance.now();
        }
        const call = ["SESSION", "RUN", ...(isWrite ? ["AT", callTime] : []), ...(mayHaveRun ? ["REPEATED"] : []), ...callArguments];
        isWriteSent = isWrite;
        const [token, replies] = (await this.#sendCall(node, call, deadline, typeMapping)) as [RedisArgument, unknown[]];
        const reply = replies.at(-1);
        if (!(reply instanceof ErrorReply)) {
          return { tokens: [String(token)], reply: counts ?? reply };
        }
        failure = convertError(reply);
        if (failure.code === "COUNT_UNKNOWN" && counts !== null) {
          return { tokens: [String(token)], reply: counts };
        }
        failedAttemptTokens.push(String(token));
      } catch (error) {
        failure = convertError(error);
      }
      mayHaveRun ||= isWriteSent && failure.isIndeterminate;
      let isFinal = !failure.isRetryable || performance.now() + backoff >= deadline;
      if (!isFinal && node && (await this.#isStillBound(node, deadline))) {
        const needsNewTime = failure.code === "VERSION_EXPIRED" && !mayHaveRun;
        // One repetition at a healthy node covers a broken connection.
        isFinal = !needsNewTime && (failure.code !== "UNREACHABLE" || node === failedNode);
        failedNode = needsNewTime ? failedNode : node;
      }
      if (isFinal) {
        await sleep(mayHaveRun ? Math.max(0, attemptTime + INDETERMINATE_MILLISECONDS - performance.now()) : 0);
        const newTokens = failedAttemptTokens.length > 0 ? failedAttemptTokens : tokens;
        return { tokens: newTokens, reply: new CausalKvError(failure.code, failure.detail, failure.isRetryable, mayHaveRun) };
      }
      await sleep(((1 + Math.random()) / 2) * backoff);
    }
  }

  close(): void {
    this.#isClosed = true;
    for (const node of this.#nodes) {
      node.closeConnections();
    }
  }

  /**
   * Returns the time for all attempts of a write, its counts, and the token of their reads. The last two may be null. The time comes from
   * the node, after the call has begun. An earlier one would lose to acknowledged writes, and shorten a time to live.
   */
  async #prepareWrite(node: Node, callArguments: RedisArgument[], deadline: number, typeMapping?: TypeMapping): Promise<unknown[]> {
    try {
      return (await this.#sendCall(node, ["SESSION", "PREPARE", ...callArguments], deadline, typeMapping)) as unknown[];
    } catch (error) {
      // A node of release 0.4.0 answers SESSION TIME only ten times a second.
      if (convertError(error).detail.startsWith("unknown subcommand")) {
        return [node.estimateTimeMicros(), null, null];
      }
      throw error;
    }
  }

  async #sendCall(node: Node, call: RedisArgument[], deadline: number, typeMapping?: TypeMapping): Promise<unknown> {
    this.#checkOpen();
    const connection = node.selectConnection();
    let hasTimedOut = false;
    const timer = setInterval(async () => {
      hasTimedOut = performance.now() >= deadline;
      if (hasTimedOut || (node.getProbeAge() > LATE_REPLY_MILLISECONDS && !(await this.#isStillBound(node, deadline)))) {
        connection.close();
      }
    }, LATE_REPLY_MILLISECONDS);
    try {
      return await connection.sendCommand(call, typeMapping);
    } catch (error) {
      if (!connection.isOpen) {
        // After a reboot of the node's host, each of the others would fail at its next use too.
        node.closeIdleConnections();
      }
      throw hasTimedOut ? new CausalKvError("TIMEOUT", `no reply within timeoutMilliseconds=${this.#timeout}`, true, true) : error;
    } finally {
      clearInterval(timer);
    }
  }

  async #getNode(deadline: number): Promise<Node> {
    let node = this.#boundNode;
    if (!node || node.getProbeAge() >= MAX_PROBE_AGE_MILLISECONDS) {
      node = await this.#selectNode(node ? [node] : this.#localNodes, deadline);
      this.#boundNode ??= node;
    }
    if (!this.#localNodes.includes(node) && performance.now() - this.#localProbeTime >= LOCAL_PROBE_INTERVAL_MILLISECONDS) {
      this.#checkOpen();
      this.#localProbeTime = performance.now();
      Promise.any(this.#localNodes.map((local) => local.startProbe().result)).then(
        (local) => {
          this.#boundNode = local;
        },
        // The next interval tries again.
        () => {},
      );
    }
    return node;
  }

  /** Returns false if `node` fails a probe and another node passes one. */
  #isStillBound(node: Node, deadline: number): Promise<boolean> {
    return this.#selectNode([node], deadline).then(
      (selected) => selected === node,
      () => true,
    );
  }

  /** Returns the first of `preferredNodes` to answer within PROBE_MILLISECONDS, or else binds to the first of all nodes to answer. */
  async #selectNode(preferredNodes: Node[], deadline: number): Promise<Node> {
    this.#checkOpen();
    const startTime = Math.max(...preferredNodes.map((node) => node.startProbe().startTime));
    try {
      return await awaitFirstAnswer(preferredNodes, Math.min(deadline, startTime + PROBE_MILLISECONDS));
    } catch {
      this.#checkOpen();
      this.#boundNode = await awaitFirstAnswer(this.#nodes, deadline);
      return this.#boundNode;
    }
  }

  #checkOpen(): void {
    if (this.#isClosed) {
      throw new CausalKvError("ERR", "the client is closed", false);
    }
  }
}

function awaitFirstAnswer(nodes: Node[], deadline: number): Promise<Node> {
  return new Promise((resolve, reject) => {
    const timeoutError = new CausalKvError("UNREACHABLE", "no node is available: timed out", true);
    const timer = setTimeout(reject, Math.max(0, deadline - performance.now()), timeoutError);
    Promise.any(nodes.map((node) => node.startProbe().result))
      .then(resolve, (aggregate: AggregateError) => {
        const errors = aggregate.errors.map((error) => convertError(error));
        const details = errors.map((error) => error.detail).join("; ");
        reject(
          errors.some((error) => error.isRetryable)
            ? new CausalKvError("UNREACHABLE", `no node is available: ${details}`, true)
            : errors[0],
        );
      })
      .finally(() => clearTimeout(timer));
  });
}
