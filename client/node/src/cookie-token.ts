import { CausalKvError } from "./errors.js";
import type { Session } from "./session.js";
import { SharedTask } from "./shared-task.js";

/** Each parallel response leaves a cookie, and a web server refuses a request whose cookies exceed its limit. */
const SHORT_TOKEN_LENGTH = 230;

/**
 * A token that fits cookies, and covers all settled commands of a session. Node.js fixes a response's headers synchronously, so a command
 * waits for the compaction of its token before it settles, and fails if no cookie can hold that.
 */
export class CookieToken {
  readonly #session: Session;
  readonly #fitsCookies: (token: string) => boolean;
  #settledToken: string;
  #shortLength = SHORT_TOKEN_LENGTH;

  /** A token that was exported later covers the earlier ones. */
  #exportCount = 0;
  #settledExportIndex = 0;

  readonly #compaction = new SharedTask((deadline) => this.#compactToken(deadline));

  constructor(session: Session, fitsCookies: (token: string) => boolean) {
    this.#session = session;
    this.#fitsCookies = fitsCookies;
    this.#settledToken = session.exportToken();
    session.beforeSettle = (isWrite, deadline) => this.#coverCommand(isWrite, deadline);
  }

  getToken(): string {
    const token = this.#session.exportToken();
    return this.#fitsCookies(token) ? token : this.#settledToken;
  }

  async #coverCommand(isWrite: boolean, deadline: number): Promise<CausalKvError | undefined> {
    const token = this.#session.exportToken();
    if (token === this.#settledToken || (token.length <= this.#shortLength && this.#trySettleToken(token, ++this.#exportCount))) {
      return undefined;
    }
    const isCovered = await this.#compaction
      .awaitNextRun(deadline)
      .catch(() => this.#trySettleToken(this.#session.exportToken(), ++this.#exportCount));
    return isCovered
      ? undefined
      : new CausalKvError("TOO_MANY_DEPENDENCIES", "the session's token does not fit the browser's cookies", true, isWrite);
  }

  async #compactToken(deadline: number): Promise<boolean> {
    const exportIndex = ++this.#exportCount;
    const token = await this.#session.compactToken(deadline);
    if (token.length > SHORT_TOKEN_LENGTH) {
      // In an outage, each further command would wait in vain.
      this.#shortLength = token.length + SHORT_TOKEN_LENGTH;
    }
    return this.#trySettleToken(token, exportIndex);
  }

  #trySettleToken(token: string, exportIndex: number): boolean {
    if (exportIndex > this.#settledExportIndex && this.#fitsCookies(token)) {
      this.#settledToken = token;
      this.#settledExportIndex = exportIndex;
    }
    return exportIndex <= this.#settledExportIndex;
  }
}
