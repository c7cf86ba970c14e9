import { once } from "node:events";
import net from "node:net";
import tls from "node:tls";
import { Code, ConnectError } from "@connectrpc/connect";
import { LedgerError, messageOf } from "../errors.js";
import type { Settings } from "./messages.js";

const loopback = new net.BlockList();
loopback.addSubnet("127.0.0.0", 8);
loopback.addAddress("::1", "ipv6");

/** Returns a connected socket, which closes when the signal aborts. */
export async function dial(addr: string, settings: Pick<Settings, "key" | "tls" | "ca">, signal: AbortSignal): Promise<net.Socket> {
  const colon = addr.lastIndexOf(":");
  const host = addr.slice(0, colon).replace(/^\[|\]$/g, "");
  const port = Number(addr.slice(colon + 1));
  const family = net.isIP(host);
  const local = host === "localhost" || (family !== 0 && loopback.check(host, family === 6 ? "ipv6" : "ipv4"));
  if (settings.key && !settings.tls && !local) {
    throw new LedgerError("denied", `not sending the API key to ${addr} without TLS: set INTENTLEDGER_CA or use an https:// address`);
  }
  const socket = settings.tls
    ? tls.connect({ host, port, servername: family ? undefined : host, ca: settings.ca, rejectUnauthorized: true, ALPNProtocols: ["h2"] })
    : net.connect({ host, port });
  socket.on("error", () => undefined); // Whoever reads the socket reports it.
  signal.addEventListener("abort", () => socket.destroy());
  await once(socket, settings.tls ? "secureConnect" : "connect", { signal });
  return socket;
}

/** Sorts the failure of a link into `denied`, which trying again will not mend, and `unavailable`. */
export function classify(addr: string, error: unknown): LedgerError {
  if (error instanceof LedgerError) return error;
  if (error instanceof ConnectError) {
    const denied = error.code === Code.Unauthenticated || error.code === Code.PermissionDenied;
    return new LedgerError(denied ? "denied" : "unavailable", `node ${addr}: ${error.rawMessage}`);
  }
  if (isUntrusted(error)) {
    return new LedgerError("denied", `node ${addr}: ${messageOf(error)}; check INTENTLEDGER_CA and the address`);
  }
  if (/^ERR_SSL_(WRONG_VERSION_NUMBER|PACKET_LENGTH_TOO_LONG)/.test(codeOf(error))) {
    return new LedgerError("denied", `node ${addr} does not speak TLS, but a CA or an https:// address asks for it`);
  }
  return new LedgerError("unavailable", `node ${addr}: ${messageOf(error) || codeOf(error)}`);
}

/**
 * A TLS server hangs up on a plain client with no word of why, which would look like an
 * outage. A handshake settles whether it is one.
 */
export async function speaksTLS(addr: string, timeoutMs: number): Promise<boolean> {
  try {
    (await dial(addr, { key: "", tls: true, ca: undefined }, AbortSignal.timeout(timeoutMs))).destroy();
    return true;
  } catch (error) {
    return isUntrusted(error);
  }
}

function isUntrusted(error: unknown): boolean {
  return /CERT|UNABLE_TO_VERIFY/.test(codeOf(error));
}

function codeOf(error: unknown): string {
  return (error as NodeJS.ErrnoException).code ?? "";
}
