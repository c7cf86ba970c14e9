// HTTP/1.1 to one node: calls of their own, and the upgrade of a connection to a stream. See docs/api.md.
import dns from "node:dns";
import { once } from "node:events";
import http from "node:http";
import https from "node:https";
import net from "node:net";
import { buffer } from "node:stream/consumers";
import { TLSSocket } from "node:tls";
import { promisify } from "node:util";
import { create, type DescMethod, fromBinary, type Message, toBinary } from "@bufbuild/protobuf";
import { LedgerError, messageOf } from "../errors.js";
import { RefusalSchema } from "../gen/intentledger/v1/ledger_pb.js";
import { ErrorSchema, type Error as Failure } from "../gen/intentledger/v1/stream_pb.js";
import { checkIdentity } from "../revoked.js";
import { now, onAbort, sleep } from "../signals.js";
import { CODES, type Settings } from "./messages.js";

const UPGRADE = { "content-type": "application/connect+proto", connection: "upgrade", upgrade: "connect-stream" };

const loopback = new net.BlockList();
loopback.addSubnet("127.0.0.0", 8);
loopback.addAddress("::1", "ipv6");

/** When each address was last the first one that a dial tried. */
const triedAt = new Map<string, number>();

/**
 * For each client, the TLS session to resume with each node, by its origin. An agent keeps its own only as long as its link.
 * No certificate is checked when a session is resumed, so a client must never get one from a client that trusts another CA.
 */
const sessionsOf = new WeakMap<Settings, Map<string, Buffer>>();

/**
 * Looks a node up, which has no time limit: a silent name server takes 5 s to give way to the next. The address
 * that was tried longest ago goes first. A frozen node still accepts connections, so it would otherwise get every dial.
 */
export async function locate(addr: string, settings: Settings): Promise<Http> {
  const { key, tls, ca, revoked } = settings;
  const colon = addr.lastIndexOf(":");
  const host = addr.slice(0, colon).replace(/^\[|\]$/g, "");
  const port = Number(addr.slice(colon + 1));
  const family = net.isIP(host);
  const local = host === "localhost" || (family !== 0 && loopback.check(host, family === 6 ? "ipv6" : "ipv4"));
  if (key && !tls && !local) throw new LedgerError("denied", `not sending the API key to ${addr} without TLS: set INTENTLEDGER_CA or use an https:// address`);
  const timeOf = ({ address }: dns.LookupAddress) => triedAt.get(`${address} ${port}`) ?? 0;
  const found = (await promisify(dns.lookup)(host, { all: true, hints: dns.ADDRCONFIG })).sort((a, b) => timeOf(a) - timeOf(b));
  if (found[0]) triedAt.set(`${found[0].address} ${port}`, now());
  const lookup: net.LookupFunction = (_host, _options, answer) => setImmediate(answer, null, found);
  const origin = `${tls ? "https" : "http"}://${addr}`;
  const sessions = sessionsOf.get(settings) ?? new Map<string, Buffer>();
  sessionsOf.set(settings, sessions);
  const session = sessions.get(origin);
  const checkServerIdentity = checkIdentity.bind(null, revoked);
  const agent = new (tls ? https : http).Agent({ keepAlive: true, ca, checkServerIdentity, rejectUnauthorized: true, lookup, autoSelectFamily: true, ...(session && { session }) });
  return new Http(agent, origin, key, sessions, { host, port, lookup, autoSelectFamily: true, noDelay: true });
}

/** Its agent keeps idle connections, so a link's first call and its stream share one handshake. */
export class Http {
  constructor(
    readonly agent: http.Agent,
    private readonly origin: string,
    private readonly key: string,
    private readonly sessions: Map<string, Buffer>,
    private readonly target: net.NetConnectOpts,
  ) {}

  /** Makes the connection for the agent's first request. Once that has been accepted, it is silent for `handshakeDelayMs`. */
  async connect(handshakeDelayMs: () => number, failed: AbortSignal): Promise<void> {
    const socket = net.connect(this.target).on("error", () => undefined);
    onAbort(failed, () => socket.destroy());
    await once(socket, "connect", { signal: failed });
    const delayMs = handshakeDelayMs();
    if (delayMs > 0) await sleep(delayMs, failed);
    if (socket.destroyed) throw new Error("the connection closed");
    const agent = this.agent as http.Agent & { createConnection: (options: object) => net.Socket };
    const usual = agent.createConnection.bind(agent);
    agent.createConnection = (options) => {
      agent.createConnection = usual;
      return agent instanceof https.Agent ? usual({ ...options, socket }) : socket;
    };
  }

  /** Returns the response or an Error message. */
  async call(method: DescMethod, request: Message, signal?: AbortSignal, traceparent?: string): Promise<Message> {
    const headers = { "content-type": "application/proto", ...(traceparent && { traceparent }) };
    const sent = this.#post(`${method.parent.typeName}/${method.name}`, headers, signal).end(toBinary(method.input, request));
    const [response] = (await once(sent, "response")) as [http.IncomingMessage];
    const body = await buffer(response);
    if (body.includes("HTTP request to an HTTPS server") && response.statusCode === 400 && !response.headers["content-type"]) {
      throw new LedgerError("denied", `node ${this.origin} speaks TLS: set INTENTLEDGER_CA or use an https:// address`);
    }
    return response.statusCode === 200 ? fromBinary(method.output, body) : failureOf(body);
  }

  /**
   * A proxy that passes no upgrades answers "refused", or "failed" if it tried: Caddy gives 502 when it speaks
   * HTTP/2 to the node. A node that has just died looks the same.
   */
  upgrade(): Promise<net.Socket | "refused" | "failed"> {
    return new Promise((resolve) => {
      const sent = this.#post("intentledger.v1.Stream/Exchange", UPGRADE).end().on("error", () => resolve("failed"));
      sent.on("upgrade", (_response, socket, early) => {
        socket.unshift(early);
        resolve(socket.setNoDelay());
      });
      sent.on("response", ({ statusCode = 0 }) => {
        resolve([502, 503, 504].includes(statusCode) ? "failed" : "refused");
        sent.destroy();
      });
    });
  }

  #post(procedure: string, headers: http.OutgoingHttpHeaders, signal?: AbortSignal): http.ClientRequest {
    const options = { method: "POST", agent: this.agent, headers: this.key ? { ...headers, authorization: `Bearer ${this.key}` } : headers, signal };
    const sent = (this.agent instanceof https.Agent ? https : http).request(`${this.origin}/${procedure}`, options).on("error", () => undefined);
    return sent.on("socket", (socket) => {
      if (sent.reusedSocket || !(socket instanceof TLSSocket)) return;
      socket.on("session", (session: Buffer) => this.sessions.set(this.origin, session));
      if (socket.authorized) return;
      // A request that is written during the handshake can go out although the certificate is refused, and it holds the key.
      socket.cork();
      socket.once("secureConnect", () => {
        socket.uncork();
      });
    });
  }
}

interface ConnectError {
  code: keyof typeof CODES;
  message: string;
  details?: { type: string; value: string }[];
}

/** Reads a Connect error, alone or in a stream's last message. Anything else, such as a proxy's page, counts as unavailable. */
export function failureOf(text: Buffer): Failure {
  try {
    const parsed = JSON.parse(text.toString()) as ConnectError & { error?: ConnectError };
    const { code, message, details } = parsed.error ?? parsed;
    const refusal = details?.find(({ type }) => type === RefusalSchema.typeName)?.value;
    return create(ErrorSchema, { code: CODES[code in CODES ? code : "unavailable"], message, refusal: refusal === undefined ? undefined : fromBinary(RefusalSchema, Buffer.from(refusal, "base64")) });
  } catch {
    return create(ErrorSchema, { code: CODES.unavailable, message: `it answered ${JSON.stringify(text.toString("utf8", 0, 100))}` });
  }
}

/** Sorts the failure of a link into `denied`, which trying again will not mend, and `unavailable`. */
export function classify(addr: string, error: unknown): LedgerError {
  if (error instanceof LedgerError) return error;
  const { code = "", message } = error as { code?: string | number; message: string };
  if (typeof code === "number") return new LedgerError(code === CODES.unauthenticated || code === CODES.permission_denied ? "denied" : "unavailable", `node ${addr}: ${message}`);
  if (/CERT|UNABLE_TO_VERIFY/.test(code)) return new LedgerError("denied", `node ${addr}: ${message}; check INTENTLEDGER_CA and the address`);
  if (/wrong version number|packet length too long/.test(message)) return new LedgerError("denied", `node ${addr} does not speak TLS, but a CA or an https:// address asks for it`);
  return new LedgerError("unavailable", `node ${addr}: ${messageOf(error) || code}`);
}
