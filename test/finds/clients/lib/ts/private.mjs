// A request keeps its hotel in a #private field, which only a #private method or getter reads. TypeScript compiles it.
import { realpathSync } from "node:fs";
import { createRequire } from "node:module";
import { URL } from "node:url";
import { connect, outcome, post, say } from "./kit.mjs";

const ts = createRequire(`${realpathSync(new URL("node_modules/intentledger", import.meta.url))}/`)("typescript");
const HIDDEN = {
  method: "#body() { return { what: this.#hotel }; } body() { return this.#body(); }",
  getter: "get #body() { return { what: this.#hotel }; } body() { return this.#body; }",
};
const target = process.argv.includes("control") ? "ES2022" : "ES2020";
const ledger = await connect();
const ends = {};

for (const [trip, members] of Object.entries(HIDDEN)) {
  const source = `export class Stay { #hotel; nights = 3; constructor(hotel) { this.#hotel = hotel; } ${members} }`;
  const { outputText } = ts.transpileModule(source, { compilerOptions: { target, module: "ES2020" } });
  const { Stay } = await import(`data:text/javascript,${encodeURIComponent(outputText)}`);
  const call = async (stay, grant) => ({ ...stay.body(), ...(await post("act", { ...stay.body(), trip, purpose: "book", token: await grant.readToken() })) });
  const book = ledger.protect({ name: "book", provider: "hotel", intent: { kind: "lodging" }, ifDiffers: "replace", call });
  await outcome(ledger.call({ task: trip, step: "book" }, book, new Stay("Harbour")));
  ends[trip] = await outcome(ledger.call({ task: trip, step: "change" }, book, new Stay("Station")));
}
say("ended", { ends });
