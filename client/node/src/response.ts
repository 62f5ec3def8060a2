import type { ServerResponse } from "node:http";

/** A deferred `write` reports backpressure above this size. */
const MAX_DEFERRED_BYTES = 1 << 20;

const METHOD_NAMES = ["writeHead", "write", "end", "flushHeaders"] as const;

type MethodName = (typeof METHOD_NAMES)[number];
type Method = (...callArguments: unknown[]) => unknown;

export interface CommitHooks {
  /** Runs at the first call that sends bytes. If it returns a promise, the response waits for that. */
  prepareCommit(): Promise<void> | undefined;
  /** Runs just before the headers are sent. If it returns a message, that replaces the response, with status 503. */
  beginCommit(): string | undefined;
}

/** Holds back the headers and the body of `response` until `hooks` have run. Node.js itself fixes the headers at `writeHead`. */
export function deferCommit(response: ServerResponse, hooks: CommitHooks): void {
  const methods = response as unknown as Record<MethodName, Method>;
  const originals = Object.fromEntries(METHOD_NAMES.map((name) => [name, methods[name].bind(response)])) as typeof methods;
  const deferredCalls: [MethodName, unknown[]][] = [];
  let deferredBytes = 0;
  let state: "open" | "preparing" | "committed" | "replaced" = "open";

  function callMethod(name: MethodName, callArguments: unknown[]): unknown {
    if (state === "committed") {
      return originals[name](...callArguments);
    }
    if (state === "replaced") {
      const callback = callArguments.at(-1);
      if (typeof callback === "function") {
        process.nextTick(callback);
      }
      return name === "write" || response;
    }
    // Middleware that tests a private field for the headers calls writeHead repeatedly.
    if (name !== "writeHead" || deferredCalls.length === 0) {
      deferredCalls.push([name, callArguments]);
      if (name === "writeHead") {
        response.statusCode = Number(callArguments[0]);
      }
    }
    if (state === "open" && name !== "writeHead") {
      const preparation = hooks.prepareCommit();
      if (!preparation) {
        return commitResponse();
      }
      state = "preparing";
      preparation.then(resumeResponse).catch((error) => response.destroy(error));
    }
    Object.defineProperty(response, "headersSent", { value: true, configurable: true });
    if (name !== "write") {
      return response;
    }
    deferredBytes += (callArguments[0] as { length?: number } | null)?.length ?? 0;
    return deferredBytes < MAX_DEFERRED_BYTES;
  }

  /** Returns the result of the last deferred call. */
  function commitResponse(): unknown {
    Reflect.deleteProperty(response, "headersSent");
    const refusal = hooks.beginCommit();
    state = "committed";
    if (refusal !== undefined) {
      for (const name of response.getHeaderNames()) {
        response.removeHeader(name);
      }
      originals.writeHead(503, "Service Unavailable", { "Content-Type": "text/plain" });
      originals.end(refusal);
      state = "replaced";
    }
    try {
      return deferredCalls
        .splice(0)
        .map(([name, callArguments]) => callMethod(name, callArguments))
        .at(-1);
    } catch (error) {
      // An invalid argument commits nothing.
      state = response.headersSent ? state : "open";
      throw error;
    }
  }

  function resumeResponse(): void {
    // After a false result, the stream below emits the event.
    if (commitResponse() === true && deferredBytes >= MAX_DEFERRED_BYTES) {
      response.emit("drain");
    }
  }

  for (const name of METHOD_NAMES) {
    methods[name] = (...callArguments) => callMethod(name, callArguments);
  }
}
