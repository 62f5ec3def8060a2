/** Settles as `promise`, or rejects with the result of `createError` at `deadline`, a time of `performance.now()`. */
export function awaitBefore<T>(promise: Promise<T>, deadline: number, createError: () => Error): Promise<T> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => reject(createError()), Math.max(0, Math.ceil(deadline - performance.now())));
    promise.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}
