import { setTimeout as sleep } from "node:timers/promises";
import { ErrorReply, type RedisArgument, type TypeMapping } from "redis";
import { type Command, classifyCommands, listArguments, listPrepareArguments, mayBeTransaction, mayWrite } from "./calls.js";
import { awaitBefore } from "./deadlines.js";
import { CausalKvError, convertError, createTimeoutError } from "./errors.js";
import { type Node, PROBE_MILLISECONDS } from "./node.js";
import { type Call, LATE_REPLY_MILLISECONDS } from "./pool.js";

/** A command can overwrite writes from up to 2 s after its time. */
const INDETERMINATE_MILLISECONDS = 2500;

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
  /** The selections in progress, by their preferred node. The first selection has none. */
  readonly #selections = new Map<Node | undefined, { startTime: number; result: Promise<Node> }>();
  #boundNode: Node | undefined;
  #localProbeTime = Number.NEGATIVE_INFINITY;
  #isClosed = false;

  constructor(localNodes: Node[], fallbackNodes: Node[], timeoutMilliseconds: number) {
    this.#localNodes = localNodes;
    this.#nodes = [...localNodes, ...fallbackNodes];
    this.#timeout = timeoutMilliseconds;
    for (const node of this.#nodes) {
      node.pool.onLateReply = () => this.#checkLateNode(node);
    }
  }

  /** Returns the deadline of a command that begins now. It covers all of the command's waits, calls and repetitions. */
  createDeadline(): number {
    return performance.now() + this.#timeout;
  }

  /** Runs one command or one MULTI block. An indeterminate error is returned only when no later write can lose to the command. */
  async runCommands(tokens: string[], commands: Command[], deadline: number, typeMapping?: TypeMapping): Promise<Outcome> {
    if (/^(AT|REPEATED)$/i.test(tokens.join("."))) {
      return { tokens, reply: new CausalKvError("TOKEN_INVALID", "token is a keyword of SESSION RUN", false) };
    }
    let callArguments = listArguments(tokens, commands);
    const isWrite = mayWrite(commands);
    const { names, key } = classifyCommands(commands);
    const createCall = (subcommand: string, rest: RedisArgument[]): Call => {
      return { arguments: ["SESSION", subcommand, ...rest], kind: `${subcommand} ${names}`, key, deadline, typeMapping };
    };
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
          const preparation = await this.#prepareWrite(node, createCall("PREPARE", listPrepareArguments(tokens, commands)));
          [callTime, counts] = [String(preparation[0]), preparation[1]];
          // The write and the session depend on what was counted, at whichever node the write succeeds.
          callArguments = listArguments(preparation[2] ? [String(preparation[2])] : tokens, commands);
          attemptTime = performance.now();
        }
        const call = createCall("RUN", [...(isWrite ? ["AT", callTime] : []), ...(mayHaveRun ? ["REPEATED"] : []), ...callArguments]);
        isWriteSent = isWrite;
        // No other node would repeat a transaction, and a stopping node still answers it.
        const minAbandonTime = !mayHaveRun && mayBeTransaction(commands) ? attemptTime + INDETERMINATE_MILLISECONDS : 0;
        const [token, replies] = (await this.#sendCall(node, { ...call, minAbandonTime })) as [RedisArgument, unknown[]];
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
  async #prepareWrite(node: Node, call: Call): Promise<unknown[]> {
    try {
      return (await this.#sendCall(node, call)) as unknown[];
    } catch (error) {
      // A node of release 0.4.0 answers SESSION TIME only ten times a second.
      if (convertError(error).detail.startsWith("unknown subcommand")) {
        return [node.estimateTimeMicros(), null, null];
      }
      throw error;
    }
  }

  #sendCall(node: Node, call: Call): Promise<unknown> {
    this.#checkOpen();
    if (performance.now() >= call.deadline) {
      throw createTimeoutError(false);
    }
    return node.pool.sendCall(call);
  }

  /** Fails the calls at `node` if the client moves to another node, so that they are repeated there. */
  async #checkLateNode(node: Node): Promise<void> {
    if (node.getProbeAge() > LATE_REPLY_MILLISECONDS && !(await this.#isStillBound(node, this.createDeadline()))) {
      node.pool.abandonCalls(performance.now());
    }
  }

  async #getNode(deadline: number): Promise<Node> {
    let node = this.#boundNode;
    if (!node || node.getProbeAge() >= MAX_PROBE_AGE_MILLISECONDS) {
      node = await this.#awaitSelection(node, deadline);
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
    return this.#awaitSelection(node, deadline).then(
      (selected) => selected === node,
      () => true,
    );
  }

  /** Commands share a recent selection. An old one may wait for a silent node, while another has recovered from a failed probe. */
  #awaitSelection(preferredNode: Node | undefined, deadline: number): Promise<Node> {
    let selection = this.#selections.get(preferredNode);
    if (!selection || performance.now() - selection.startTime >= LATE_REPLY_MILLISECONDS) {
      const result = this.#selectNode(preferredNode ? [preferredNode] : this.#localNodes);
      selection = { startTime: performance.now(), result: result.finally(() => this.#selections.delete(preferredNode)) };
      this.#selections.set(preferredNode, selection);
    }
    return awaitBefore(selection.result, deadline, createProbeTimeoutError);
  }

  /** Returns the first of `preferredNodes` to answer within PROBE_MILLISECONDS, or else binds to the first of all nodes to answer. */
  async #selectNode(preferredNodes: Node[]): Promise<Node> {
    this.#checkOpen();
    const startTime = Math.max(...preferredNodes.map((node) => node.startProbe().startTime));
    try {
      return await awaitBefore(awaitFirstAnswer(preferredNodes), startTime + PROBE_MILLISECONDS, createProbeTimeoutError);
    } catch {
      this.#checkOpen();
      this.#boundNode = await awaitFirstAnswer(this.#nodes);
      return this.#boundNode;
    }
  }

  #checkOpen(): void {
    if (this.#isClosed) {
      throw new CausalKvError("ERR", "the client is closed", false);
    }
  }
}

function createProbeTimeoutError(): CausalKvError {
  return new CausalKvError("UNREACHABLE", "no node is available: timed out", true);
}

/** Each probe has a timeout of its own. */
function awaitFirstAnswer(nodes: Node[]): Promise<Node> {
  return Promise.any(nodes.map((node) => node.startProbe().result)).catch((aggregate: AggregateError) => {
    const errors = aggregate.errors.map((error) => convertError(error));
    const details = errors.map((error) => error.detail).join("; ");
    throw errors.some((error) => error.isRetryable)
      ? new CausalKvError("UNREACHABLE", `no node is available: ${details}`, true)
      : errors[0];
  });
}
