import type { Grant } from "./effect.js";
import { invalid, LedgerError } from "./errors.js";
import type { ProviderKind } from "./provider.js";
import type { Stop } from "./signals.js";

/** The SDK's side of a grant. It knows whether the call has read its token. */
export class GrantState {
  readonly grant: Grant;
  charged: number | undefined;
  #state: "unread" | "read" | "sealed" = "unread";

  constructor(
    readonly token: string,
    fence: number,
    private readonly kind: ProviderKind | undefined,
    flight: Stop,
  ) {
    const readToken = () => this.#read();
    this.grant = {
      readToken,
      // eslint-disable-next-line @typescript-eslint/no-deprecated -- This is its definition.
      get token() {
        // `call(args, { token })` reads it before the tool's first line, so the check would make a call that the tool refused.
        if (kind === "idempotent") throw invalid("at an idempotent provider, call grant.readToken() just before sending, in place of reading grant.token");
        return readToken();
      },
      fence,
      get signal() {
        return flight.native;
      },
      charged: (amount) => void (this.charged = amount),
    };
  }

  seal(): void {
    this.#state = "sealed";
  }

  /** Whether it is certain that no call was sent. If so, none will be. Only at a provider of a known kind does every call carry the token. */
  sealIfUnused(): boolean {
    if (this.kind && this.#state === "unread") this.seal();
    return this.#state === "sealed";
  }

  #read(): string {
    if (this.#state === "sealed") throw new LedgerError("sealed", "the grant is sealed: its claim was declined, so no call may be sent");
    this.#state = "read";
    return this.token;
  }
}
