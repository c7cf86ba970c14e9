// A protected tool has no name outside an adapter, so tools with equal arguments are told apart by the source of their calls.
// A call differs only from those of tools that this process has made too, so a deployment that edits one refuses no retry.
import { createHash } from "node:crypto";

const MAX_OTHERS = 256;

/** What a claim says of its tool. */
export interface Variant {
  toolVariant: number;
  otherVariants: number[];
}

/** The variants that have been made, by their provider's name. It is undefined if that comes from the arguments. */
const made = new Map<string | undefined, Set<number>>();

/** Takes note of a tool, and returns what gives its variant at the time of a call. */
export function variantOf(call: unknown, provider: string | undefined): () => Variant {
  const toolVariant = createHash("sha256").update(String(call)).digest().readUInt32BE() || 1;
  const peers = made.get(provider) ?? new Set();
  if (peers.size < MAX_OTHERS) made.set(provider, peers.add(toolVariant));
  return () => {
    const rivals = provider === undefined ? [...made.values()] : [peers, made.get(undefined) ?? []];
    const others = new Set(rivals.flatMap((variants) => [...variants]));
    others.delete(toolVariant);
    return { toolVariant, otherVariants: [...others].slice(0, MAX_OTHERS) };
  };
}
