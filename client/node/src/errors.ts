import { ErrorReply } from "redis";

/** The cause of an EXECABORT decides whether another node may succeed. */
const ERROR_PATTERN =
  /^(?:EXECABORT Transaction discarded because of: (?=[A-Z_]+ \())?([A-Z_]+) (?:\((retryable|permanent)(, indeterminate)?\) )?(.*)$/s;

/** A refused or failed command. If `isIndeterminate` is true, a write may still take effect. */
export class CausalKvError extends Error {
  override readonly name = "CausalKvError";

  constructor(
    readonly code: string,
    readonly detail: string,
    readonly isRetryable: boolean,
    readonly isIndeterminate = false,
  ) {
    super(`${code} (${isRetryable ? "retryable" : "permanent"}${isIndeterminate ? ", indeterminate" : ""}) ${detail}`);
  }
}

export function createTimeoutError(wasSent: boolean): CausalKvError {
  return new CausalKvError("TIMEOUT", "no reply within timeoutMilliseconds", true, wasSent);
}

/** Parses an error reply. Any other error is a failure of the connection, which is indeterminate if `wasSent`. */
export function convertError(error: unknown, wasSent = false): CausalKvError {
  if (error instanceof CausalKvError) {
    return error;
  }
  if (error instanceof ErrorReply) {
    const [, code = "ERR", kind, indeterminate, detail = error.message] = ERROR_PATTERN.exec(error.message) ?? [];
    // A full node refuses a connection with the text of Redis.
    const isRetryable = kind === "retryable" || detail.startsWith("max number of clients");
    return new CausalKvError(code === "WRONGPASS" ? "NOAUTH" : code, detail, isRetryable, indeterminate !== undefined);
  }
  return new CausalKvError("UNREACHABLE", String(error instanceof AggregateError ? error.errors : error), true, wasSent);
}
