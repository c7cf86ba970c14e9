// A tool with no `name` and no `request` is known to the ledger by its arguments alone. That is enough, unless it has a
// twin: another such tool that would ask for the same slot with them, as `bookSuite(may)` does beside `bookRoom(may)`.
import { createHash } from "node:crypto";
import { isSameSlot } from "./claim.js";
import { nameOf } from "./provider.js";
import { type Tool, valueFor } from "./tool.js";

/** A client's tools that have neither. */
export class Twins {
  /** By the source of `call`, so a program that makes its tools anew for each request adds nothing here. */
  readonly #tools = new Map<string, Tool<never, unknown>>();

  /** Returns what names a call of the tool. Only a call with a twin gets a name, since editing the tool changes that. */
  add<Args>(tool: Tool<Args, unknown>): (args: Args) => string | undefined {
    const source = String(tool.call);
    this.#tools.set(source, tool);
    return (args) => {
      const hasTwin = [...this.#tools].some(([other, twin]) => other !== source && askAlike(tool, twin as Tool<Args, unknown>, args));
      return hasTwin ? `tool ${createHash("sha256").update(source).digest("hex").slice(0, 8)}` : undefined;
    };
  }
}

function askAlike<Args>(a: Tool<Args, unknown>, b: Tool<Args, unknown>, args: Args): boolean {
  try {
    return a.purpose === b.purpose && nameOf(valueFor(a.provider, args)) === nameOf(valueFor(b.provider, args)) && isSameSlot(valueFor(a.intent, args), valueFor(b.intent, args));
  } catch {
    return false; // The other tool takes other arguments.
  }
}
