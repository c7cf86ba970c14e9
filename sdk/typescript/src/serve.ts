#!/usr/bin/env node
// The command intentledger-serve.
import { resolve } from "node:path";
import { pathToFileURL } from "node:url";
import { parseArgs } from "node:util";
import { messageOf } from "./errors.js";
import { Ledger } from "./ledger.js";
import type { AnyProvider } from "./provider.js";

const USAGE = `Usage: intentledger-serve [--set] FILE...

Runs the checks and cancellations of the providers that each file exports, until it is stopped.
It connects to $INTENTLEDGER_ADDR. --set first sets the providers, which takes an operator's key.`;

/** A provider with no function is known by one of these. A name alone could be any object's. */
const SETTINGS: (keyof AnyProvider)[] = ["ifUnknown", "ifLeftOut", "nothingToUndo", "needsToken", "lateCallBoundMs"];

function isProvider(value: unknown): value is AnyProvider {
  if (typeof value !== "object" || value === null) return false;
  const { name, check, checkBatch, cancel } = value as Partial<AnyProvider>;
  return typeof name === "string" && ([check, checkBatch, cancel].some((chore) => typeof chore === "function") || SETTINGS.some((setting) => setting in value));
}

async function providersIn(file: string): Promise<AnyProvider[]> {
  const exported = (await import(pathToFileURL(resolve(file)).href)) as Record<string, unknown>;
  const providers = Object.values(exported).flat().filter(isProvider);
  if (providers.length === 0) throw new Error(`${file} exports no provider with a check, a cancel or a setting such as ifUnknown`);
  return providers;
}

async function serve(files: string[], sets: boolean): Promise<void> {
  const providers = new Set((await Promise.all(files.map(providersIn))).flat());
  const ledger = new Ledger();
  for (const provider of sets ? providers : []) await ledger.setProvider(provider);
  const workers = [...providers].map((provider) => ledger.serve(provider));
  for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, () => workers.forEach((worker) => void worker.stop()));
  console.log(`serving ${[...providers].map(({ name }) => name).join(", ")}`);
  await Promise.all(workers.map((worker) => worker.wait()));
}

// It exits by itself, since a file may have left a pool of connections open.
try {
  const { values, positionals } = parseArgs({ allowPositionals: true, options: { set: { type: "boolean" }, help: { type: "boolean", short: "h" } } });
  if (values.help) console.log(USAGE);
  else if (positionals.length === 0) throw new Error(`no file is given\n${USAGE}`);
  else await serve(positionals, values.set === true);
  process.exit(0);
} catch (error) {
  console.error(`intentledger-serve: ${messageOf(error)}`);
  process.exit(1);
}
