import { createHash } from "node:crypto";
import type { IncomingMessage, ServerResponse } from "node:http";
import onHeaders from "on-headers";
import type { Client } from "./client.js";
import type { Session } from "./session.js";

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

  function createHeaders(received: { name: string; token: string }[], exportedToken: string): string[] {
    const tokens = exportedToken.split(".").filter(Boolean);
    const cookies = new Map(received.filter(({ token }) => !tokens.includes(token)).map(({ name }) => [name, "; Max-Age=0"]));
    for (const token of tokens.filter((token) => !received.some((cookie) => cookie.token === token))) {
      // Parallel responses with equal tokens share one cookie.
      cookies.set(`${cookieName}.${createHash("sha256").update(token).digest("hex").slice(0, 16)}`, `${token}; Max-Age=${maxAgeSeconds}`);
    }
    return [...cookies].map(([name, value]) => `${name}=${value}; ${cookieAttributes}`);
  }

  return (request, response, next) => {
    const received = [...(request.headers.cookie ?? "").matchAll(cookiePattern)].map(([, name = "", token = ""]) => ({ name, token }));
    const session = client.openSession(received.map(({ token }) => token).join("."), { discardInvalidTokens: true });
    Object.assign(request, { causalkv: session });
    onHeaders(response, () => {
      for (const header of createHeaders(received, session.exportToken())) {
        response.appendHeader("Set-Cookie", header);
      }
    });
    next();
  };
}
