import { readFileSync } from "node:fs";
import type { Codec } from "./codec.js";
import { invalid, messageOf } from "./errors.js";
import { flag, millis, text } from "./inputs.js";
import { readRevoked } from "./revoked.js";
import type { Settings } from "./thread/messages.js";

export interface LedgerOptions {
  /**
   * Some nodes of the cluster, as HOST:PORT or as http:// or https:// URLs, in a list or
   * separated by commas. The client learns of others. Default: $INTENTLEDGER_ADDR, or 127.0.0.1:7400.
   */
  addrs?: string | readonly string[];
  /** The API key. Default: $INTENTLEDGER_KEY. Without TLS it is sent only to loopback addresses. */
  key?: string;
  /** PEM certificates to trust instead of Node's. It turns TLS on. Default: $INTENTLEDGER_CA. */
  caFile?: string;
  /** How long a node may owe an answer and say nothing before its work goes to another. Default 300. */
  silenceMs?: number;
  /** How long a request is retried through an outage or overload, beyond its own wait. Default 30,000. */
  retryMs?: number;
  /** Default: JSON with sorted keys. */
  codec?: Codec;
  /** Hears of failures in the background, such as a provider's check throwing. Default: console.warn. */
  warn?: (message: string) => void;
  /**
   * PROTECTS NOTHING. Calls go out whatever the ledger would say, and are recorded afterwards. Changes are refused. The calls
   * that protection would have stopped go to `warn`, and are counted in `observed`. Turn it on only to try your names on
   * a running fleet, with no risk of a wrong refusal. See docs/observe-only.md, and journal/observe-only.md for the reasons.
   */
  observeOnly?: boolean;
  /** @internal A test's own ledger must not be given the key and the CA of a real one. */
  ignoreEnvironment?: boolean;
}

/** A node's heartbeat is 100 ms, so with less than this healthy nodes would look dead. */
const MIN_SILENCE_MS = 200;

export function settingsOf(options: LedgerOptions): Settings {
  const variable = options.ignoreEnvironment ? () => undefined : environment;
  if (options.observeOnly !== undefined) flag("observeOnly", options.observeOnly);
  const given = options.addrs ?? variable("INTENTLEDGER_ADDR") ?? "127.0.0.1:7400";
  const addrs = (typeof given === "string" ? given.split(",") : given).map(parseAddr);
  if (addrs.length === 0) throw invalid("addrs is empty: give the address of at least one node");
  const key = text("key", options.key ?? variable("INTENTLEDGER_KEY") ?? "").trim();
  if (/[^!-~]/.test(key)) throw invalid("the API key has a space or a character that is not printable ASCII");
  const caFile = options.caFile ?? variable("INTENTLEDGER_CA");
  const tls = caFile !== undefined || addrs.some((addr) => addr.scheme === "https");
  if (tls && addrs.some((addr) => addr.scheme === "http")) {
    throw invalid("an address says http://, but a CA or an https:// address asks for TLS");
  }
  return {
    seeds: [...new Set(addrs.map((addr) => addr.hostPort))],
    key,
    tls,
    ca: caFile === undefined ? undefined : readCA(caFile),
    revoked: caFile === undefined ? [] : readRevoked(caFile),
    silenceMs: millis("silenceMs", options.silenceMs ?? 300, MIN_SILENCE_MS),
    retryMs: millis("retryMs", options.retryMs ?? 30_000, 1),
  };
}

function environment(name: string): string | undefined {
  return process.env[name] === "" ? undefined : process.env[name];
}

function parseAddr(addr: string): { scheme: string | undefined; hostPort: string } {
  const [, scheme, host, given] = /^(?:(https?):\/\/)?([\w.-]+|\[[\da-f:.]+\])(?::(\d+))?\/?$/.exec(text("an address", addr).trim().toLowerCase()) ?? [];
  const port = Number(given ?? (scheme && (scheme === "https" ? 443 : 80)));
  if (!host || !(port > 0 && port < 65_536) || !URL.canParse(`http://${host}`)) {
    throw invalid(`the address ${JSON.stringify(addr)} is not HOST:PORT, http://HOST:PORT or https://HOST:PORT`);
  }
  return { scheme, hostPort: `${host}:${port}` };
}

function readCA(file: string): string {
  let pem;
  try {
    pem = readFileSync(file, "utf8");
  } catch (error) {
    throw invalid(`reading the CA file: ${messageOf(error)}`, error);
  }
  if (!pem.includes("-----BEGIN CERTIFICATE-----")) throw invalid(`the CA file ${file} holds no PEM certificate`);
  return pem.replace(/^\uFEFF/, "");
}
