import type { RedisArgument, TypeMapping } from "redis";
import type { Connection } from "./connection.js";
import { CausalKvError, createTimeoutError } from "./errors.js";

/** A node whose reply takes this long is probed. It is also the precision of a call's deadline. */
export const LATE_REPLY_MILLISECONDS = 250;

const MAX_CONNECTION_COUNT = 256;
const MAX_HANDSHAKE_COUNT = 32;
const MAX_QUEUED_COUNT = 65_536;

/** The queued calls that one connection takes at once while all others are busy. */
const MAX_BATCH_CALL_COUNT = 16;

/** Calls of one kind and key wait for the same things, so above this count they share connections and leave the rest to other keys. */
const KEY_CONNECTION_COUNT = 8;
const MAX_KEY_PIPELINE_CALL_COUNT = 128;

/** Above this count, a connection is closed once it has been idle for IDLE_MILLISECONDS. */
const RETAINED_CONNECTION_COUNT = 32;
const IDLE_MILLISECONDS = 5000;

export interface Call {
  readonly arguments: RedisArgument[];
  /** Calls of different kinds never share a connection. */
  readonly kind: string;
  readonly key: string;
  readonly deadline: number;
  /** Until this time, `abandonCalls` keeps the call's connection. */
  readonly minAbandonTime?: number;
  readonly typeMapping: TypeMapping | undefined;
}

interface PendingCall {
  readonly call: Call;
  /** The call's kind and key. */
  readonly group: string;
  readonly resolve: (reply: unknown) => void;
  readonly reject: (error: unknown) => void;
}

/** A busy connection. */
interface Pipeline {
  readonly connection: Connection;
  readonly group: string;
  readonly startTime: number;
  /** The unanswered calls, apart from those that have timed out. */
  readonly calls: Set<PendingCall>;
}

/**
 * The connections for the calls to one node. Replies keep their order on a connection, so a call gets an idle one. It shares one only
 * with calls of its kind: those of a frequent key, or a batch from the queue while all connections are busy.
 */
export class Pool {
  readonly #createConnection: () => Connection;
  readonly #handshakes = new Set<Connection>();
  /** The most recently used is last. */
  readonly #idleConnections: { connection: Connection; idleTime: number }[] = [];
  readonly #pipelines = new Set<Pipeline>();
  readonly #pipelinesByGroup = new Map<string, Pipeline[]>();
  /** The kinds take turns, so a burst of one does not delay the others. No queue is empty. */
  readonly #queuesByKind = new Map<string, PendingCall[]>();
  #queuedCount = 0;
  #timer: NodeJS.Timeout | undefined;

  /** Runs at each interval in which a call is late. */
  onLateReply: () => void = () => {};

  constructor(createConnection: () => Connection) {
    this.#createConnection = createConnection;
  }

  /** Rejects with a CausalKvError, which is indeterminate only if the call has left the queue. */
  sendCall(call: Call): Promise<unknown> {
    return new Promise((resolve, reject) => {
      const pending = { call, group: `${call.kind} ${call.key}`, resolve, reject };
      this.#timer ??= setInterval(() => this.#checkTimeouts(), LATE_REPLY_MILLISECONDS);
      if (this.#queuedCount >= MAX_QUEUED_COUNT) {
        reject(new CausalKvError("OVERLOADED", `${MAX_QUEUED_COUNT} commands of this client are waiting for a connection`, true));
      } else if (!this.#tryJoinGroup(pending)) {
        const queue = this.#queuesByKind.get(call.kind) ?? [];
        queue.push(pending);
        this.#queuesByKind.set(call.kind, queue);
        this.#queuedCount++;
        this.#dispatchCalls();
      }
    });
  }

  /** Fails all calls, except those on a connection with a `minAbandonTime` above `now`. Later ones open new connections. */
  abandonCalls(now: number): void {
    this.#rejectQueuedCalls(() => true, new CausalKvError("UNREACHABLE", "the client has left the node", true));
    this.#closeIdleConnections(this.#idleConnections.length);
    for (const { connection, calls } of this.#pipelines) {
      if ([...calls].every(({ call }) => (call.minAbandonTime ?? now) <= now)) {
        connection.close();
      }
    }
  }

  closeConnections(): void {
    this.abandonCalls(Number.POSITIVE_INFINITY);
  }

  #dispatchCalls(): void {
    for (const [kind, queue] of this.#queuesByKind) {
      const connection = this.#takeConnection();
      if (!connection) {
        return;
      }
      const batch = queue.splice(0, this.#pipelines.size + 1 >= MAX_CONNECTION_COUNT ? MAX_BATCH_CALL_COUNT : 1);
      this.#queuedCount -= batch.length;
      // This moves the kind to the end, where the loop visits it again.
      this.#queuesByKind.delete(kind);
      if (queue.length > 0) {
        this.#queuesByKind.set(kind, queue);
      }
      const [first, ...others] = batch.filter((pending) => !this.#tryJoinGroup(pending));
      if (first) {
        this.#startPipeline(connection, first.group, [first, ...others]);
      } else {
        this.#idleConnections.push({ connection, idleTime: performance.now() });
      }
    }
  }

  #takeConnection(): Connection | undefined {
    for (let idle = this.#idleConnections.pop(); idle; idle = this.#idleConnections.pop()) {
      if (idle.connection.isOpen) {
        return idle.connection;
      }
    }
    if (this.#pipelines.size >= MAX_CONNECTION_COUNT || this.#handshakes.size >= MAX_HANDSHAKE_COUNT) {
      return undefined;
    }
    const connection = this.#createConnection();
    const finishHandshake = () => {
      this.#handshakes.delete(connection);
      this.#dispatchCalls();
    };
    this.#handshakes.add(connection);
    connection.ready.then(finishHandshake, finishHandshake);
    return connection;
  }

  #tryJoinGroup(pending: PendingCall): boolean {
    const pipelines = this.#pipelinesByGroup.get(pending.group);
    if (!pipelines || pipelines.length < KEY_CONNECTION_COUNT) {
      return false;
    }
    const shortest = pipelines.reduce((best, other) => (other.calls.size < best.calls.size ? other : best));
    if (shortest.calls.size >= MAX_KEY_PIPELINE_CALL_COUNT) {
      return false;
    }
    this.#writeCall(shortest, pending);
    return true;
  }

  #startPipeline(connection: Connection, group: string, batch: PendingCall[]): void {
    const pipeline = { connection, group, startTime: performance.now(), calls: new Set<PendingCall>() };
    this.#pipelines.add(pipeline);
    this.#pipelinesByGroup.set(group, [...(this.#pipelinesByGroup.get(group) ?? []), pipeline]);
    for (const pending of batch) {
      this.#writeCall(pipeline, pending);
    }
  }

  #writeCall(pipeline: Pipeline, pending: PendingCall): void {
    const { connection, calls } = pipeline;
    calls.add(pending);
    connection
      .sendCommand(pending.call.arguments, pending.call.typeMapping)
      .then(pending.resolve, pending.reject)
      .then(() => {
        if (calls.delete(pending) && calls.size === 0) {
          this.#endPipeline(pipeline);
          this.#dispatchCalls();
        }
      });
  }

  #endPipeline(pipeline: Pipeline): void {
    const { connection } = pipeline;
    this.#pipelines.delete(pipeline);
    this.#leaveGroup(pipeline);
    if (!connection.isOpen) {
      // After a reboot of the node's host, each of the others would fail at its next use too.
      this.#closeIdleConnections(this.#idleConnections.length);
    } else if (connection.pendingCount > 0) {
      // Only calls that have timed out remain.
      connection.close();
    } else {
      this.#idleConnections.push({ connection, idleTime: performance.now() });
    }
  }

  #leaveGroup(pipeline: Pipeline): void {
    const others = this.#pipelinesByGroup.get(pipeline.group)?.filter((other) => other !== pipeline);
    if (others?.length) {
      this.#pipelinesByGroup.set(pipeline.group, others);
    } else {
      this.#pipelinesByGroup.delete(pipeline.group);
    }
  }

  #checkTimeouts(): void {
    const now = performance.now();
    if (this.#queuedCount > 0) {
      this.#rejectQueuedCalls(({ deadline }) => deadline <= now, createTimeoutError(false));
    }
    let isReplyLate = false;
    for (const pipeline of this.#pipelines) {
      isReplyLate ||= now - pipeline.startTime >= LATE_REPLY_MILLISECONDS;
      for (const pending of pipeline.calls) {
        if (pending.call.deadline <= now) {
          pending.reject(createTimeoutError(true));
          pipeline.calls.delete(pending);
          this.#leaveGroup(pipeline);
        }
      }
      if (pipeline.calls.size === 0) {
        this.#endPipeline(pipeline);
      }
    }
    this.#dispatchCalls();
    const surplus = this.#idleConnections.slice(0, -RETAINED_CONNECTION_COUNT);
    this.#closeIdleConnections(surplus.filter(({ idleTime }) => now - idleTime >= IDLE_MILLISECONDS).length);
    if (isReplyLate) {
      this.onLateReply();
    } else if (this.#pipelines.size === 0 && this.#queuedCount === 0 && surplus.length === 0) {
      clearInterval(this.#timer);
      this.#timer = undefined;
    }
  }

  #rejectQueuedCalls(isRejected: (call: Call) => boolean, error: CausalKvError): void {
    for (const [kind, queue] of this.#queuesByKind) {
      const remaining: PendingCall[] = [];
      for (const pending of queue) {
        if (isRejected(pending.call)) {
          pending.reject(error);
          this.#queuedCount--;
        } else {
          remaining.push(pending);
        }
      }
      if (remaining.length > 0) {
        this.#queuesByKind.set(kind, remaining);
      } else {
        this.#queuesByKind.delete(kind);
      }
    }
  }

  /** Closes the least recently used. */
  #closeIdleConnections(count: number): void {
    for (const { connection } of this.#idleConnections.splice(0, count)) {
      connection.close();
    }
  }
}
