import { LedgerError } from "../errors.js";
import type { Member } from "../gen/intentledger/v1/stream_pb.js";
import { ignore, now, onAbort, type Signal, sleep, within } from "../signals.js";
import { Link, TICK_MS } from "./link.js";
import type { Settings } from "./messages.js";

/** Members kept connected besides the seeds, so that there is somewhere to go when a rack is lost. */
const MAX_STANDBYS = 5;
const MAX_LEADER_HINTS = 10_000;
const REFRESH_MS = 10_000;
/** Short beside the shortest lease: after a full outage, the first node back must be found before leases run out. */
const REDIAL_MS = 100;
/** While another node is up the pause doubles up to this, so that a fleet does not bury a slow node in connections. */
const LONG_REDIAL_MS = 1_000;
const DENIED_REDIAL_MS = 1_000;
/** A member that has never answered is probably out of reach for good. */
const STRANGER_REDIAL_MS = 10_000;

interface Node {
  readonly addr: string;
  readonly seed: boolean;
  /** Set only once it has answered, so a dead node never holds up an operation. */
  link?: Link;
  /** Why there is no link; unset during the first dial. */
  failure?: LedgerError;
}

/**
 * Which nodes exist and which are up. Any node serves any request, so they go to one usual
 * node, until it gives cause for doubt or an answer names a task's leader.
 */
export class Cluster {
  readonly #nodes = new Map<string, Node>();
  readonly #waiting = new Set<() => void>();
  /** Who last served each recent task. It is only a hint. */
  readonly #leaders = new Map<string, Link>();
  #members: Member[] = [];
  #current: Link | undefined;
  #id: string | undefined;
  /** Set for good once the user's addresses have led to two clusters. Each would grant the same slot. */
  #mixed: LedgerError | undefined;

  constructor(private readonly settings: Settings) {
    for (const addr of shuffled(settings.seeds)) this.#add(addr, true);
    setInterval(() => {
      for (const { link } of this.#nodes.values()) link?.tick(link.inUse && this.#inUse().length === 1);
    }, TICK_MS);
    setInterval(() => {
      this.pick()?.routes().then(({ members }) => this.#learn(members), ignore);
    }, REFRESH_MS);
  }

  /** Returns the usual link, or another if that is `avoid` and there is a choice. */
  pick(avoid?: Link): Link | undefined {
    if (this.#mixed) return undefined;
    if (!this.#current?.inUse) this.#current = this.#other(this.#current) ?? this.#current;
    if (!this.#current?.inUse) return undefined;
    return this.#current === avoid ? (this.#other(avoid) ?? avoid) : this.#current;
  }

  /** The link to the node that last served the task, if it is up. */
  leaderOf(task: string): Link | undefined {
    const link = this.#leaders.get(task);
    return this.#mixed || !link?.inUse ? undefined : link;
  }

  /** Notes who served a result, which saves the task's next operations a hop. */
  served(task: string, by: bigint, through: Link): void {
    const leader = by === 0n ? through : this.#nodes.get(this.#members.find(({ id }) => id === by)?.addr ?? "")?.link;
    if (this.#leaders.size === MAX_LEADER_HINTS) this.#leaders.clear();
    this.#leaders.set(task, leader ?? through);
  }

  /** Turns traffic away from a node that answers but cannot serve, as when it is cut off from its peers. */
  doubt(link: Link): void {
    if (this.#current === link) this.#current = this.pick(link);
  }

  /** Why the seeds are down. It is a denial only once all of them have been tried. */
  trouble(): LedgerError | undefined {
    const failures = [...this.#nodes.values()].filter((node) => node.seed).map((node) => node.failure);
    const denial = failures.every(Boolean) ? failures.find((failure) => failure?.code === "denied") : undefined;
    return this.#mixed ?? denial ?? failures.find((failure) => failure && failure.code !== "denied");
  }

  /** Waits until a dial ends, a link is back or the signal aborts. */
  changed(signal: Signal): Promise<void> {
    return new Promise((resolve) => {
      let unwatch: (() => void) | undefined = undefined;
      const wake = () => {
        this.#waiting.delete(wake);
        unwatch?.();
        resolve();
      };
      this.#waiting.add(wake);
      unwatch = onAbort(signal, wake);
    });
  }

  /** Prefers a node outside the rack of the one that failed, since a rack fails as a whole. */
  #other(failed: Link | undefined): Link | undefined {
    const up = shuffled(this.#inUse().filter((link) => link !== failed));
    return up.find((link) => this.#rack(link.addr) !== this.#rack(failed?.addr)) ?? up[0];
  }

  #inUse(): Link[] {
    return [...this.#nodes.values()].flatMap(({ link }) => (link?.inUse ? [link] : []));
  }

  #rack(addr: string | undefined): string | undefined {
    return this.#members.find((member) => member.addr === addr)?.rack;
  }

  #add(addr: string, seed: boolean): void {
    const node = { addr, seed };
    this.#nodes.set(addr, node);
    void this.#keepConnected(node);
  }

  /** Takes standbys from the racks that have the fewest. */
  #learn(members: Member[]): void {
    this.#members = members;
    const strangers = shuffled(members.filter(({ addr }) => !this.#nodes.has(addr)));
    while (this.#nodes.size < this.settings.seeds.length + MAX_STANDBYS) {
      const racks = [...this.#nodes.keys()].map((addr) => this.#rack(addr));
      const crowd = (member: Member) => racks.filter((rack) => rack === member.rack).length;
      const next = strangers.sort((a, b) => crowd(a) - crowd(b)).shift();
      if (!next) return;
      this.#add(next.addr, false);
    }
  }

  async #keepConnected(node: Node): Promise<void> {
    let pause = REDIAL_MS / 2;
    let known = node.seed;
    while (node.seed || this.#members.some(({ addr }) => addr === node.addr)) {
      const began = now();
      const link = new Link(node.addr, this.settings, () => this.#announce());
      try {
        await this.#open(node, link);
        known = true;
        this.#record(node, link, undefined);
        await new Promise<void>((resolve) => onAbort(link.failed, resolve));
        if (now() - began >= LONG_REDIAL_MS) pause = REDIAL_MS / 2;
        link.failed.throwIfAborted();
      } catch (error) {
        this.#record(node, undefined, error as LedgerError);
      }
      const denied = node.failure?.code === "denied";
      pause = denied ? DENIED_REDIAL_MS : Math.min(2 * pause, known ? LONG_REDIAL_MS : STRANGER_REDIAL_MS);
      const left = (ms: number) => began + (ms * (1 + Math.random())) / 2 - now();
      await sleep(left(known && !denied ? REDIAL_MS : pause));
      await within(Math.max(left(pause), 0), undefined, async (over) => {
        while (!over.aborted && this.pick()) await this.changed(over);
      });
    }
    this.#nodes.delete(node.addr);
  }

  async #open(node: Node, link: Link): Promise<void> {
    const { cluster, members, routes } = await link.open();
    if (routes.length === 0) throw link.fail(new Error("it has no partitions; has the cluster been created with init?"));
    // A member's address, seen from here, may lead to some other cluster: loopback behind a tunnel does.
    this.#id ??= cluster;
    if (cluster !== this.#id) {
      const message = `${node.addr} belongs to another cluster than this client has been using; check its addresses, and start it again`;
      if (node.seed) this.#mixed ??= new LedgerError("denied", message);
      throw link.fail(new Error("it belongs to another cluster"));
    }
    this.#learn(members);
  }

  #record(node: Node, link: Link | undefined, failure: LedgerError | undefined): void {
    node.link = link;
    node.failure = failure;
    this.#announce();
  }

  #announce(): void {
    for (const wake of [...this.#waiting]) wake();
  }
}

function shuffled<T>(items: readonly T[]): T[] {
  return items
    .map((item) => ({ item, order: Math.random() }))
    .sort((a, b) => a.order - b.order)
    .map(({ item }) => item);
}
