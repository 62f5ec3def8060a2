import { awaitBefore } from "./deadlines.js";
import { createTimeoutError } from "./errors.js";

/** Runs a task one at a time. All callers that arrive during one run share the next, so each gets a run that began after its call. */
export class SharedTask<T> {
  readonly #runTask: (deadline: number) => Promise<T>;
  #lastRun: Promise<unknown> = Promise.resolve();
  #nextRun: Promise<T> | undefined;
  #latestDeadline = 0;

  constructor(runTask: (deadline: number) => Promise<T>) {
    this.#runTask = runTask;
  }

  /** Rejects with TIMEOUT at `deadline`. The run continues until the latest deadline of its callers. */
  awaitNextRun(deadline: number): Promise<T> {
    this.#latestDeadline = Math.max(this.#latestDeadline, deadline);
    if (!this.#nextRun) {
      this.#nextRun = this.#lastRun.then(() => {
        this.#nextRun = undefined;
        return this.#runTask(this.#latestDeadline);
      });
      // Its callers receive the error.
      this.#lastRun = this.#nextRun.catch(() => {});
    }
    return awaitBefore(this.#nextRun, deadline, () => createTimeoutError(false));
  }
}
