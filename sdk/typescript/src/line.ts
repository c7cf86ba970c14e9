// Two rules order an attempt's parallel calls.
//
// A retry that is refused over an effect which it inherited may start nothing else, such as the charge
// for that hotel. The ledger sees to that. So calls go by rank, and the refusal reaches the ledger
// before the charge, whichever was made first.
//
// And in any attempt, a call goes after the changes of what it needs that were started before it.
// Otherwise it would pay for what is about to go. Where the two rules disagree, this one holds.
import { isSameName as same } from "./claim.js";
import { IfDiffers } from "./gen/intentledger/v1/ledger_pb.js";
import type { Slot } from "./plan.js";

/** Parallel calls go in this order while an inherited effect is owed. */
export enum Rank {
  /** Nothing is owed. It neither waits by rank nor is waited for. */
  None,
  /** A keep, a cancel, or a claim that meets or changes an effect. Charges beside it may need what it makes. */
  Accounting,
  /** The guard of such a claim makes it, and it may be granted. */
  Lent,
  /** A batch that meets some effects, and asks for others that have needs. */
  Mixed,
  /** A change that has needs, and so may pay for what another call is refused. */
  Changing,
  /** The ledger would refuse it as things stand. */
  Refused,
  /** The ledger grants it unless another was refused first. */
  New,
}

/** What decides a call's place in the order by rank. */
export interface Position {
  rank: Rank;
  kinds: readonly string[];
}

/** A call holds one while its guard runs, and another until the ledger has answered it. A swap or an amendment holds a third to its end. */
export interface Place extends Position {
  /** Numbers the calls as they were started. */
  readonly arrival: number;
  readonly slots: readonly Slot[];
  /** That of the guard which makes this call. */
  readonly guard: Place | undefined;
  /** It is in its guard or its tool, either of which may itself be waiting for a call behind it. */
  readonly withCaller?: boolean;
  /** Its guard has made a call, which cannot wait for it. */
  lends?: boolean;
  /** Settles once its position is known. */
  ranked?: Promise<void>;
}

export class Line {
  readonly places = new Set<Place>();

  /** The places that a call must wait for. */
  ahead(own: Place): Place[] {
    if (own.rank <= Rank.Accounting) return this.#where((other) => follows(own, other));
    const behind = this.#heldUpByChange(own);
    return this.#where((other) => follows(own, other) || (this.#yields(own, other) && !behind.has(other)));
  }

  #where(keep: (place: Place) => boolean): Place[] {
    return [...this.places].filter(keep);
  }

  /**
   * It goes by rank, with one exception. A change goes before the refused calls of its own kind, which it may
   * make grantable. But it goes after those that no change could, since their refusal must hold it back.
   */
  #yields(own: Place, other: Place): boolean {
    const sharesKind = ({ kinds }: Position) => kinds.some((kind) => other.kinds.includes(kind));
    if (other.rank === Rank.None) return false;
    if (own.rank === Rank.Lent && other.rank === Rank.Accounting) return other.lends !== true;
    if (own.rank === Rank.Refused && (accountsAndPays(other) || this.#repeatsAfterChange(other))) return sharesKind(own);
    if (accountsAndPays(own) && other.rank === Rank.Refused) return ![...this.places].some((one) => accountsAndPays(one) && sharesKind(one));
    return other.rank < own.rank;
  }

  /** Whether a call only accounts for an effect, and waits for a change that may itself wait for a refusal. */
  #repeatsAfterChange(own: Place): boolean {
    return own.rank === Rank.Accounting && own.kinds.length > 0 && [...this.places].some((one) => accountsAndPays(one) && follows(own, one));
  }

  /**
   * The calls that need what this one changes, and all that wait for those. If it yielded to one, neither
   * would ever go. That also holds for the change whose guard makes it.
   */
  #heldUpByChange(own: Place): Set<Place> {
    const changes = this.#where((change) => isWithin(own, change));
    const held = new Set(this.#where((other) => changes.some((change) => follows(other, change))));
    for (const first of held) {
      for (const other of this.places) if (!held.has(other) && (this.#yields(other, first) || follows(other, first))) held.add(other);
    }
    return held;
  }
}

function accountsAndPays({ rank }: Position): boolean {
  return rank === Rank.Mixed || rank === Rank.Changing;
}

/** Whether a call is the other, or is made by its guard. */
function isWithin(own: Place | undefined, other: Place): boolean {
  return own !== undefined && (own.arrival === other.arrival || isWithin(own.guard, other));
}

/** Whether the other is an earlier change of what a call needs. A new claim has nothing to change, and a batch changes nothing. */
function follows(own: Place, other: Place): boolean {
  const change = other.slots[0];
  if (other.arrival >= own.arrival || other.rank === Rank.New || !change || !isChange(change) || isWithin(own, other)) return false;
  return own.slots.some(({ needs = [] }) => needs.some(({ intent }) => mayChange(change, intent)));
}

function isChange({ follows, ifDiffers }: Slot): boolean {
  return follows !== undefined || (ifDiffers !== IfDiffers.REFUSE && ifDiffers !== IfDiffers.KEEP);
}

function mayChange({ intent, follows }: Slot, needed: Slot["intent"]): boolean {
  if (!intent || !needed) return false;
  const [own, other] = [follows ? undefined : intent.span, needed.span]; // Its base may have another span.
  const spansMeet = !own || !other || ((own.from ?? 0n) < (other.to ?? 0n) && (other.from ?? 0n) < (own.to ?? 0n));
  return same(intent.kind, needed.kind) && (!intent.subject || !needed.subject || same(intent.subject, needed.subject)) && spansMeet;
}
