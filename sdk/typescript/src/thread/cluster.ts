// A handshake costs a node as much as forwarding a dozen requests, and a fleet's new workers come by the thousand. So a
// client connects to one node, its home, which forwards for it. It then dials in the background, one node at a time: a
// standby in another rack, and each leader that it uses enough. Any node serves any request.
import xxhash from "xxhash-wasm";
import { LedgerError } from "../errors.js";
import type { GetRoutesResponse } from "../gen/intentledger/v1/stream_pb.js";
import { now, onAbort, type Signal, sleep, Stop } from "../signals.js";
import { HEARTBEAT_MS, Link, TICK_MS } from "./link.js";
import type { Settings } from "./messages.js";

/** So many requests for a leader, within one sweep, are worth a connection. */
const DIAL_PAYS = 10;
/** A node that has thousands of connections feels the memory of each. */
const [DIAL_PAYS_IN_CROWD, KEEP_PAYS_IN_CROWD] = [60, 20];
const SWEEP_MS = 60_000;
/** A standby is dialled in the second half of this, when a rush of new workers is over. */
const STANDBY_WITHIN_MS = 5_000;
/** How long a dial holds up the next. */
const [DIAL_TURN_MS, URGENT_DIAL_TURN_MS] = [1_000, 250];
/**
 * A node's kernel accepts a connection however busy the node is. So while no node is up, a dial that has not got that far
 * holds up the next only for this long, and each further one for twice as long.
 */
const CONNECT_TURN_MS = 10;
/**
 * After a reset in a crowd, every node has a line of handshakes. Clients that took those for frozen nodes would dial on, and
 * the lines would never end. So for a while a dial holds up the next for longer, and time limits are stretched.
 */
const [PATIENT_FOR_MS, PATIENT_DIAL_TURN_MS, PATIENCE_TIMES] = [15_000, 3_000, 4];
/** The first is short beside any lease. It grows, so that a fleet does not bury a slow node in connections. */
const [REDIAL_MS, LONG_REDIAL_MS, STRANGER_REDIAL_MS] = [100, 1_000, 10_000];

const hasher = await xxhash();
const jittered = (ms: number) => (ms * (1 + Math.random())) / 2;

class Node {
  /** Empty unless it is a working member. In a cluster that spans sites, each site counts as one rack. */
  rack = "";
  link: Link | undefined;
  failure: LedgerError | undefined;
  demand = 0;
  /** The random part spreads a fleet's homes. */
  dialledAt = -1e9 - Math.random();
  pauseMs = 0;
  /** Its last link had lasted, and then broke without falling silent. It can resume the TLS session. */
  wasReset = false;
  /** It was one before the ledger moved. The ledger may come back to it. */
  wasSeed = false;

  /** `known`: it is a seed, or has answered before. Any other may be out of reach for good. */
  constructor(readonly addr: string, public known = false) {}
}

/** Which nodes to connect to, and which of them gets a request. */
export class Cluster {
  #seeds: Node[];
  readonly #nodes: Map<string, Node>;
  /** Those with a link. The first is the home, and one that fails goes last. */
  #up: Node[] = [];
  readonly #dials = new Map<Node, Link>();
  #standbyAt = Infinity;
  #patientUntil = -Infinity;
  /** The turn of the last dial that connected while no node was up. */
  #handshakeAt = -Infinity;
  #nextDial: NodeJS.Timeout | undefined;
  crowded = false;
  /** Since the last sweep. */
  #requests = 0;
  /** They are worth a standby in a crowd. */
  #busy = false;
  /** They are worth a connection to every leader. */
  #usesAll = false;
  #routes: GetRoutesResponse | undefined;
  #generation = 0n;
  #spansSites = false;
  #leadingSite: string | undefined;
  #members = new Map<bigint, Node>();
  /** An answer has named a member that is not among those. */
  #stale = false;
  /** Set for good once the user's addresses have led to two clusters. Each would grant the same slot. */
  #mixed: LedgerError | undefined;
  #changed = new Stop();
  #nextLook: NodeJS.Timeout | undefined;
  readonly #sweeps = setInterval(() => this.#sweep(), SWEEP_MS);
  #closed = false;

  constructor(private readonly settings: Settings) {
    this.#seeds = settings.seeds.map((addr) => new Node(addr, true));
    this.#nodes = new Map(this.#seeds.map((seed) => [seed.addr, seed]));
    this.#look(0);
  }

  close(): void {
    this.#closed = true;
    for (const timer of [this.#sweeps, this.#nextLook, this.#nextDial]) clearTimeout(timer);
    for (const link of [...this.#dials.values(), ...this.#up.map((node) => node.link)]) link?.fail(new Error("the client is closed"));
  }

  /** The task's leader if that has a link, or else the home. Every second try goes elsewhere. */
  pick(task = "", tries = 0): Link | undefined {
    const leader = this.#members.get(this.#routeOf(task)?.leader ?? 0n);
    const usual = leader?.link?.inUse ? leader : this.#inUse()[0];
    if (this.#mixed || !usual) return undefined;
    const others = tries % 2 ? this.#avoiding(usual).filter((node) => node !== usual && node.link?.inUse) : [];
    return (others[(tries >> 1) % others.length] ?? usual).link;
  }

  /** Notes who led a request, and counts it towards a dial. With 0, that was the node which it went through. */
  served(task: string, by: bigint, through: Link): void {
    const route = this.#routeOf(task);
    if (!route) return;
    if (by !== 0n || this.#members.get(route.leader)?.link !== through) route.leader = by || (this.#routes?.members.find(({ addr }) => addr === through.addr)?.id ?? 0n);
    const leader = this.#members.get(route.leader);
    if (++this.#requests >= DIAL_PAYS_IN_CROWD) this.#busy = true;
    this.#usesAll ||= this.#requests >= this.#allPay();
    if (leader) leader.demand += this.#betterHome(leader, this.#nodes.get(through.addr)) ? this.#dialPays() : 1;
    else this.#stale ||= by !== 0n;
  }

  /** Turns traffic away from a node that does not serve. If it is cut off, so may all be that have links. */
  doubt({ addr }: Link, task = ""): void {
    const node = this.#nodes.get(addr);
    for (const route of this.#routes?.routes ?? []) if (this.#members.get(route.leader) === node) route.leader = 0n;
    [this.#up, this.#standbyAt] = [this.#avoiding(node), 0];
    for (const replica of this.#routeOf(task)?.replicas.flatMap((id) => this.#members.get(id) ?? []) ?? []) replica.demand += Math.ceil(this.#dialPays() / 2);
  }

  /** Has a standby dialled now, if there is none. */
  hurry(): void {
    if (this.#patience() === 1) this.#standbyAt = 0;
  }

  /** Why the seeds are down. It is a denial only once all of them have been tried. */
  trouble(): LedgerError | undefined {
    const failures = this.#seeds.map((seed) => seed.failure);
    const denial = failures.every(Boolean) ? failures.find((failure) => failure?.code === "denied") : undefined;
    return this.#mixed ?? denial ?? failures.find((failure) => failure && failure.code !== "denied");
  }

  /** Waits until a dial ends, a link is back or the signal aborts. */
  async changed(signal: Signal): Promise<void> {
    const either = new Stop();
    const unwatch = [this.#changed, signal].map((one) => onAbort(one, () => either.abort()));
    await sleep(SWEEP_MS, either);
    for (const undo of unwatch) undo();
  }

  /** Waits for a link. If none comes, it returns the reason. */
  async connect(signal: Signal): Promise<LedgerError | undefined> {
    while (!this.pick() && !signal.aborted && this.trouble()?.code !== "denied") await this.changed(signal);
    return this.pick() ? undefined : (this.trouble() ?? new LedgerError("unavailable", "no node answered in time"));
  }

  /** Its leader is only a hint: a wrong one costs a hop. */
  #routeOf(task: string) {
    const [routes, hash] = [task ? (this.#routes?.routes ?? []) : [], hasher.h64(task)];
    let low = 0;
    for (let high = routes.length; high - low > 1; ) {
      const middle = (low + high) >> 1;
      if ((routes[middle]?.firstHash ?? 0n) <= hash) low = middle;
      else high = middle;
    }
    return routes[low];
  }

  #inUse(): Node[] {
    return this.#up.filter(({ link }) => link?.inUse);
  }

  /** All that have links, with this one last and the others of its rack before it, since a rack fails as a whole. */
  #avoiding(failed: Node | undefined): Node[] {
    const rank = (node: Node) => Number(node === failed) + Number(node.rack === failed?.rack);
    return this.#up.toSorted((a, b) => rank(a) - rank(b));
  }

  #racks(without?: Node): Set<string> {
    return new Set(this.#inUse().flatMap((node) => (node !== without && node.rack) || []));
  }

  /** Whether only the first is in the site that has all the leaders. */
  #betterHome(node: Node | undefined, home: Node | undefined): boolean {
    return Boolean(this.#leadingSite) && node?.rack === this.#leadingSite && home?.rack !== this.#leadingSite;
  }

  #patience(): number {
    return now() < this.#patientUntil ? PATIENCE_TIMES : 1;
  }

  #dialPays(): number {
    return this.#usesAll ? 1 : this.#onePays();
  }

  #onePays(): number {
    return this.crowded ? DIAL_PAYS_IN_CROWD / this.#forwardCost() : DIAL_PAYS;
  }

  /** A hash spreads tasks over the leaders, so the sum foretells each one's share better than its own count. */
  #allPay(): number {
    return this.#onePays() * this.#members.size;
  }

  /** Among 3 nodes a forward shares the packets of replication, and among 30 it does not. So a busy client dials sooner. */
  #forwardCost(): number {
    return this.#busy ? Math.min(Math.max(Math.floor(this.#members.size / 3), 1), DIAL_PAYS_IN_CROWD / DIAL_PAYS) : 1;
  }

  /** In a crowd, a client that asks little has one only to leave a seed that too many have as their home. */
  #keepsStandby(): boolean {
    const atScarceSeed = this.#seeds.some((seed) => seed === this.#up[0]) && 2 * this.#seeds.length <= this.#members.size;
    return !this.crowded || this.#busy || atScarceSeed;
  }

  /** It comes once a heartbeat, and once a tick while a link is in doubt. */
  #look(sleptMs: number): void {
    const inDoubt = this.#up.filter(({ link }) => link?.look(now(), sleptMs / this.#patience(), link.inUse && this.#inUse().length === 1));
    if (inDoubt.some(({ link }) => link && link.silentMs >= this.settings.silenceMs / 2)) this.hurry();
    this.#dialNext();
    this.#lookIn(inDoubt.length > 0 ? TICK_MS : HEARTBEAT_MS);
  }

  #lookIn(ms: number): void {
    clearTimeout(this.#nextLook);
    if (!this.#closed) this.#nextLook = setTimeout(() => this.#look(ms), ms);
  }

  /** Closes the links that did not pay, other than a home and a standby. Routes come with each dial, so stale ones cost the newest link. */
  #sweep(): void {
    const others = this.#inUse().slice(1);
    this.#usesAll &&= this.#requests >= (this.#allPay() * KEEP_PAYS_IN_CROWD) / DIAL_PAYS_IN_CROWD;
    [this.#requests, this.#busy] = [0, this.#busy && this.#requests >= KEEP_PAYS_IN_CROWD];
    for (const node of others) {
      const unpaid = !node.link?.used || (this.crowded && node.demand < KEEP_PAYS_IN_CROWD / this.#forwardCost() && !node.link.owes);
      const unused = unpaid && !this.#usesAll && node.rack && (this.#racks(node).size > 1 || !this.#keepsStandby());
      if (unused || (this.#stale && node === others.at(-1))) node.link?.fail(new Error("the connection was not needed"));
      if (node.link) node.link.used = false;
    }
    for (const node of this.#nodes.values()) node.demand = 0;
  }

  #dialNext(): void {
    if (this.#closed) return;
    const [at, racks, isUp] = [now(), this.#racks(), this.#inUse().length > 0];
    const needsStandby = racks.size < 2 && at >= Math.max(this.#standbyAt, this.#patientUntil) && (this.#standbyAt === 0 || this.#keepsStandby());
    const latest = Math.max(...[...this.#dials.keys()].map(({ dialledAt }) => dialledAt));
    const urgentTurnMs = !isUp && this.#handshakeAt < latest ? CONNECT_TURN_MS * 2 ** (this.#dials.size - 1) : URGENT_DIAL_TURN_MS * this.#dials.size;
    const usualTurnMs = needsStandby || !isUp ? Math.min(urgentTurnMs, DIAL_TURN_MS) : DIAL_TURN_MS;
    const turnMs = at < this.#patientUntil ? PATIENT_DIAL_TURN_MS * this.#dials.size : usualTurnMs;
    if (at < latest + turnMs) {
      this.#dialIn(latest + turnMs - at);
      return;
    }
    const wanted = [...this.#nodes.values()].filter((node) => {
      const hurry = !isUp && node.known && node.failure?.code !== "denied";
      if (node.link || this.#dials.has(node) || at < node.dialledAt + (hurry ? REDIAL_MS / 2 : node.pauseMs)) return false;
      if (!node.rack) return this.#seeds.includes(node) || (node.wasSeed && !isUp); // Such a seed may be the only way in, or lead to another cluster.
      const pays = node.demand >= this.#dialPays() && !(this.crowded && at < this.#standbyAt);
      return !isUp || pays || (needsStandby && !racks.has(node.rack));
    });
    const [next] = wanted.sort((a, b) => (isUp ? 0 : Number(b.wasReset) - Number(a.wasReset) || Number(b.known) - Number(a.known)) || a.dialledAt - b.dialledAt);
    if (!next) return;
    void this.#connect(next);
    this.#dialIn(CONNECT_TURN_MS);
  }

  #dialIn(ms: number): void {
    clearTimeout(this.#nextDial);
    this.#nextDial = setTimeout(() => this.#dialNext(), ms);
  }

  /**
   * How long a dial that has just connected must wait before it says anything. A distant client connects to several
   * nodes before the first has answered, and only one of them should pay for a handshake.
   */
  #handshakeDelayMs(): number {
    if (this.#inUse().length > 0) return 0;
    const at = now();
    this.#handshakeAt = this.#dials.size > 1 ? Math.max(at, this.#handshakeAt + URGENT_DIAL_TURN_MS) : at;
    return this.#handshakeAt - at;
  }

  async #connect(node: Node): Promise<void> {
    const link = new Link(node.addr, this.settings, () => this.#generation, () => this.#announce(), (addr) => this.#reportSilent(node, addr));
    node.dialledAt = now();
    this.#dials.set(node, link);
    try {
      this.#linked(node, link, await link.open(this.#routes, this.#patience(), () => this.#handshakeDelayMs()).finally(() => this.#dials.delete(node)));
      await new Promise<void>((resolve) => onAbort(link.failed, resolve));
      const lasted = now() - node.dialledAt >= LONG_REDIAL_MS;
      if (lasted) node.pauseMs = 0;
      node.wasReset = lasted && !link.endedByNode && link.silentMs < this.settings.silenceMs;
      if (node.wasReset && this.crowded && this.#inUse().length === 0) this.#patientUntil = now() + PATIENT_FOR_MS + jittered(STANDBY_WITHIN_MS);
      [this.#up, this.#standbyAt] = [this.#avoiding(node).slice(0, -1), now() + jittered(STANDBY_WITHIN_MS)];
    } catch (error) {
      link.fail(error);
      node.wasReset = false;
    }
    const pauseMs = jittered(Math.min(Math.max(3 * node.pauseMs, REDIAL_MS), node.known ? LONG_REDIAL_MS : STRANGER_REDIAL_MS));
    Object.assign(node, { link: undefined, failure: link.failed.reason as LedgerError, demand: 0, pauseMs });
    this.#announce();
  }

  /** Throws unless the node's cluster has this client's ledger, which may have moved there. */
  #followLedger(node: Node, { cluster, predecessors, movedTo, members }: GetRoutesResponse): void {
    const succeeds = predecessors.includes(this.#routes?.cluster ?? "");
    if (this.#routes && cluster !== this.#routes.cluster && !succeeds) {
      // A member's address, seen from here, may just lead astray: loopback behind a tunnel does.
      const mixed = this.#seeds.includes(node) && !this.#routes.predecessors.includes(cluster);
      if (mixed) this.#mixed ??= new LedgerError("denied", `${node.addr} belongs to another cluster than this client has been using; check its addresses, and start it again`);
      throw new Error("it belongs to another cluster");
    }
    if (!movedTo && !succeeds) return;
    const moved = new Error("the ledger has moved to another cluster");
    for (const { link } of this.#up) link?.fail(moved);
    for (const addr of movedTo?.addrs ?? []) {
      const seed = Object.assign(this.#nodes.get(addr) ?? new Node(addr), { known: true });
      this.#nodes.set(addr, seed);
      if (!this.#seeds.includes(seed)) this.#seeds.push(seed); // The old ones stay: one may be a load balancer that is the only way in.
    }
    if (movedTo) throw moved;
    // Some third cluster may take the old addresses.
    for (const seed of this.#seeds) seed.wasSeed = true;
    this.#seeds = [...this.#nodes.values()].filter((seed) => seed.wasSeed && (seed === node || members.some(({ addr }) => addr === seed.addr)));
    this.#generation = 0n;
  }

  #linked(node: Node, link: Link, routes: GetRoutesResponse): void {
    this.#followLedger(node, routes);
    if (this.#inUse().length === 0) {
      this.#standbyAt = now() + jittered(STANDBY_WITHIN_MS);
      for (const slower of this.#dials.values()) slower.fail(new Error("another node answered first"));
    }
    if (routes.generation > this.#generation) this.#generation = routes.generation;
    if (routes.routes.length > 0) this.#install(routes);
    this.crowded ||= routes.crowded;
    // A few seeds could not be the homes of a whole fleet.
    const leavesSeed = this.crowded && this.#seeds.some((seed) => seed === this.#up[0]) && !this.#seeds.includes(node);
    const takesOver = this.#betterHome(node, this.#up[0]) || (leavesSeed && !this.#betterHome(this.#up[0], node));
    this.#up.splice(takesOver ? 0 : Infinity, 0, Object.assign(node, { link, failure: undefined, known: true }));
    this.#announce();
  }

  #install(routes: GetRoutesResponse): void {
    [this.#routes, this.#stale, this.#members] = [routes, false, new Map<bigint, Node>()];
    const oneRack = new Set(routes.members.map(({ rack }) => rack)).size === 1; // Each node then counts as a rack.
    for (const known of this.#nodes.values()) known.rack = "";
    this.#spansSites = new Set(routes.members.map(({ site }) => site)).size > 1;
    for (const { id, addr, site, rack } of routes.members.filter(({ lost, removed }) => !lost && !removed)) {
      const inOneSite = oneRack ? "" : rack;
      const member = Object.assign(this.#nodes.get(addr) ?? new Node(addr), { rack: (this.#spansSites ? site || rack : inOneSite) || addr });
      this.#nodes.set(addr, member);
      this.#members.set(id, member);
    }
    const sites = new Set(routes.routes.map(({ replicas }) => this.#members.get(replicas[0] ?? 0n)?.rack));
    this.#leadingSite = this.#spansSites && sites.size === 1 ? [...sites][0] : undefined;
  }

  #reportSilent(reporter: Node, addr: string): void {
    const node = this.#nodes.get(addr);
    if (!node?.link?.reportSilent()) return;
    this.doubt(node.link);
    // A site that loses packets answers just often enough to keep its operations.
    if (this.#spansSites && node.rack !== reporter.rack) node.link.fail(new Error("another site has replaced it"));
    this.#lookIn(TICK_MS);
  }

  #announce(): void {
    this.#changed.abort();
    this.#changed = new Stop();
    this.#dialNext();
  }
}
