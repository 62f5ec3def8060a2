import { createHash } from "node:crypto";
import type { IncomingMessage, ServerResponse } from "node:http";
import onHeaders from "on-headers";
import type { Client } from "./client.js";
import { CookieToken } from "./cookie-token.js";
import type { Session } from "./session.js";

/** RFC 6265 requires no browser to store a larger cookie. It is also the limit for all cookies of one response. */
const MAX_COOKIE_BYTES = 4096;

declare global {
  namespace Express {
    interface Request {
      causalkv: Session;
    }
  }
}

export interface CookieOptions {
  /** The default is `ckv`. Each cookie has this name, a dot and a hash of its token. */
  cookieName?: string;
  /** The default is 30 days. */
  maxAgeSeconds?: number;
  /** The default is `Path=/; Secure; HttpOnly; SameSite=Lax`. */
  cookieAttributes?: string;
}

/**
 * Returns Express middleware that puts the request's session into `request.causalkv`. The cookies cover the commands that have settled
 * when the response's headers are sent.
 *
 * With a single cookie, the response that arrives last would overwrite the tokens of parallel requests. Each token therefore has a cookie
 * of its own. A request merges all that it brings, and its response expires only those.
 */
export function createSessionMiddleware(
  client: Client,
  { cookieName = "ckv", maxAgeSeconds = 30 * 86_400, cookieAttributes = "Path=/; Secure; HttpOnly; SameSite=Lax" }: CookieOptions = {},
): (request: IncomingMessage, response: ServerResponse, next: () => void) => void {
  if (!/^[\w-]+$/.test(cookieName)) {
    throw new TypeError(`cookieName='${cookieName}' must consist of ASCII letters, digits, _ and -`);
  }
  if (!Number.isInteger(maxAgeSeconds) || maxAgeSeconds < 1) {
    throw new RangeError(`maxAgeSeconds=${maxAgeSeconds} is not a positive integer`);
  }
  if (!/^(?!(.*;)? *(max-age|expires) *=)[ -~]+$/i.test(cookieAttributes)) {
    throw new TypeError(`cookieAttributes='${cookieAttributes}' must be printable ASCII text without Max-Age or Expires`);
  }
  const cookiePattern = new RegExp(`(?:^|;) *(${cookieName}\\.[\\w-]+)="?([\\w-]+)"?(?= *(?:;|$))`, "g");

  /** Parallel responses with equal tokens share one cookie. */
  function createCookies(exportedToken: string): Map<string, string> {
    const cookies = new Map<string, string>();
    for (const token of exportedToken.split(".").filter(Boolean)) {
      const name = `${cookieName}.${createHash("sha256").update(token).digest("hex").slice(0, 16)}`;
      cookies.set(name, `${name}=${token}; Max-Age=${maxAgeSeconds}; ${cookieAttributes}`);
    }
    return cookies;
  }

  return (request, response, next) => {
    const received = [...(request.headers.cookie ?? "").matchAll(cookiePattern)].map(([, name = "", token = ""]) => ({ name, token }));
    const session = client.openSession(received.map(({ token }) => token).join("."), { discardInvalidTokens: true });
    const receivedToken = session.exportToken();
    Object.assign(request, { causalkv: session });
    const cookieToken = new CookieToken(session, (token) => [...createCookies(token).values()].join("").length <= MAX_COOKIE_BYTES);
    onHeaders(response, () => {
      const token = cookieToken.getToken();
      if (token === receivedToken) {
        return;
      }
      // A received token is set again, since a parallel response may expire it.
      const cookies = createCookies(token);
      const expired = received.filter(({ name }) => !cookies.has(name)).map(({ name }) => `${name}=; Max-Age=0; ${cookieAttributes}`);
      // appendHeader would modify an array that the application has passed, and may pass to other users' responses.
      const ownHeaders = [response.getHeader("Set-Cookie") ?? []].flat().map(String);
      response.setHeader("Set-Cookie", [...ownHeaders, ...cookies.values(), ...expired]);
    });
    next();
  };
}
