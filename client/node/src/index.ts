export { Client, type ClientOptions } from "./client.js";
export type { Commands } from "./commands.js";
export { CausalKvError } from "./errors.js";
export { type CookieOptions, createSessionMiddleware } from "./middleware.js";
export type { Session } from "./session.js";
