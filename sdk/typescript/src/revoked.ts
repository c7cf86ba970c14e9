// The certificates that a cluster's authority has revoked. OpenSSL's own check would refuse every
// certificate of an authority that has no list, as while one replaces another.
import { existsSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { checkServerIdentity, type PeerCertificate } from "node:tls";
import { LedgerError } from "./errors.js";

/** Returns, in hex, the lists in revoked.crl, if that lies beside the CA file. */
export function readRevoked(caFile: string): string[] {
  const file = join(dirname(caFile), "revoked.crl");
  if (!existsSync(file)) return [];
  const text = readFileSync(file, "utf8");
  const blocks = [...text.matchAll(/-----BEGIN X509 CRL-----([^-]+)-----END X509 CRL-----/g)];
  if (blocks.length !== Math.max(1, text.split("-----BEGIN").length - 1)) throw new LedgerError("invalid", `${file} is damaged, or is no list of revoked certificates`);
  return blocks.map(([, block = ""]) => Buffer.from(block, "base64").toString("hex"));
}

/** Node's check of a certificate's name, and then that of the lists. A serial number is long and random, so it is in one only as an entry. */
export function checkIdentity(revoked: string[], host: string, certificate: PeerCertificate): Error | undefined {
  const digits = certificate.serialNumber.toLowerCase().replace(/^[89a-f]/, "00$&");
  const entry = `02${(digits.length / 2).toString(16).padStart(2, "0")}${digits}17`; // INTEGER, UTCTime
  const isRevoked = revoked.some((list) => list.includes(entry));
  return checkServerIdentity(host, certificate) ?? (isRevoked ? new LedgerError("denied", `the certificate of node ${host} has been revoked`) : undefined);
}
