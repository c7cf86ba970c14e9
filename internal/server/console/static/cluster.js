// Sites, racks, nodes and partitions. What needs attention comes first, so that a large cluster is read
// as quickly as a small one.

import { badge, commas, empty, field, form, h, href, line, link, muted, name, notice, table, tiles, visible } from "./dom.js";
import { count, hold, partitionLink } from "./words.js";

const shownTroubles = 6;

/** A partition's condition is the first that holds.
 * @type {{tone: "bad" | "warn" | "info", text: string, holds: (p: PartitionStatus) => boolean}[]} */
const troubles = [
  { tone: "bad", text: "cannot serve", holds: (p) => !p.serving },
  { tone: "bad", text: "being restored", holds: (p) => p.hold === "HOLD_STATE_RESTORING" },
  { tone: "bad", text: "held", holds: (p) => p.hold === "HOLD_STATE_HELD" },
  { tone: "warn", text: "a replica is missing or waits", holds: (p) => p.replicas.some((r) => r.role === "unreachable" || (r.waitsFor && !p.movingTo)) },
  { tone: "info", text: "standing by", holds: (p) => p.hold === "HOLD_STATE_STANDBY" },
  { tone: "info", text: "moving", holds: (p) => p.movingTo !== undefined },
];
const healthy = /** @type {const} */ ({ tone: "good", text: "serving" });

/** @param {PartitionStatus} p */
const condition = (p) => troubles.find((t) => t.holds(p)) ?? healthy;
/** @param {PartitionStatus} p */
const conditionBadge = (p) => badge(condition(p).tone, condition(p).text);

/** @typedef {(id: string) => Child} NodeLink */

/** @param {Context} context */
export async function clusterPage({ params, call }) {
  const status = await call("Admin/Status");
  const { cluster, directory, nodes = [], partitions = [], warnings = [] } = status;
  const notices = warnings.map((text) => notice("warn", text));
  if (!cluster || !directory) return [notices, empty("This node is in no cluster", "The nodes that it has met: ", commas(nodes.map((n) => name(n.member.name))))];

  const byId = new Map(nodes.map((n) => [n.member.id, n]));
  /** @type {NodeLink} */
  const nodeLink = (id) => link(href("cluster", { node: id }), name(byId.get(id)?.member.name ?? `node ${id}`));
  const groups = [directory, ...partitions];
  const replicas = groups.flatMap((p) => p.replicas);
  const troubled = troubles.flatMap((t) => groups.filter((p) => condition(p) === t));
  const up = nodes.filter((n) => n.up).length;
  const serving = partitions.filter((p) => p.serving && !p.hold).length;
  const node = byId.get(params.get("node") ?? "");
  const partition = groups.find((p) => String(p.partition ?? 0) === params.get("partition"));
  const rest = troubled.slice(shownTroubles);
  return [
    tiles([
      ["Nodes up", `${count(up)} of ${count(nodes.length)}`, up < nodes.length],
      ["Partitions serving", `${count(serving)} of ${count(partitions.length)}`, serving < partitions.length],
      ["Directory", directory.serving ? "serving" : "cannot serve", !directory.serving],
      ["Replicas waiting", count(replicas.filter((r) => r.waitsFor).length)],
      ["Partitions moving", count(groups.filter((p) => p.movingTo).length)],
      ["Live attempts", count(replicas.reduce((sum, r) => sum + Number(r.liveAttempts ?? 0), 0))],
    ]),
    versions(nodes, status.level),
    notices,
    hold(status),
    node && [
      h("h2", {}, "Node ", name(node.member.name), " ", nodeBadge(node) || badge("good", "up"), " ", muted(node.member.addr, node.version && `, version ${node.version}`)),
      partitionTable(groups.filter((p) => p.replicas.some((r) => r.node === node.member.id)), nodeLink),
    ],
    partition && partitionDetail(partition, nodeLink),
    !node && !partition && (params.has("node") || params.has("partition")) && notice("warn", "The cluster has no such node or partition."),
    troubled.length > 0 && [
      h("h2", {}, "Needs attention"),
      partitionTable(troubled.slice(0, shownTroubles), nodeLink),
      rest.length > 0 && h("details", {}, h("summary", {}, `${count(rest.length)} more`), partitionTable(rest, nodeLink)),
    ],
    h("h2", {}, "Partitions"),
    partitionMap(partitions),
    sites(nodes, partitions, status.leadingSites ?? []),
  ];
}

/** Only a node that answers gives its version. @param {NodeStatus[]} nodes @param {number | undefined} level */
function versions(nodes, level) {
  const byVersion = [...Map.groupBy(nodes.filter((n) => n.up), (n) => n.version ?? "unknown")];
  const counts = byVersion.map(([version, members]) => [name(version), ` on ${count(members.length)}`]);
  const words = [byVersion.length > 1 ? "The nodes run different versions: " : "Version ", commas(counts), `. The cluster is at level ${level ?? 0}.`];
  return byVersion.length > 1 ? notice("info", words) : h("p", { className: "totals muted" }, words);
}

/** @param {NodeStatus} node */
const nodeBadge = (node) => (node.up ? node.member.draining && badge("info", "draining") : badge("bad", node.member.lost ? "lost" : "down"));

/** @param {PartitionStatus[]} partitions @param {NodeLink} nodeLink */
function partitionTable(partitions, nodeLink) {
  return table(["Partition", "Condition", "Leader", "What waits or moves"], partitions.map((p) => [
    partitionLink(p.partition ?? 0),
    conditionBadge(p),
    p.leader ? nodeLink(p.leader) : muted("none"),
    [
      p.replicas.map((r) => (r.role === "unreachable" ? line(nodeLink(r.node), " does not answer") : r.waitsFor && line(nodeLink(r.node), ` waits for ${r.waitsFor}`))),
      p.movingTo && line("Moving to ", commas(p.movingTo.map(nodeLink))),
    ],
  ]));
}

/** @param {PartitionStatus} p @param {NodeLink} nodeLink */
function partitionDetail(p, nodeLink) {
  return [
    h("h2", {}, p.partition ? `Partition ${p.partition} ` : "The directory ", conditionBadge(p), p.movingTo && muted(" Moving to ", commas(p.movingTo.map(nodeLink)))),
    table(["Replica", "Role", "Term", "Last entry", "Applied", "Waits for"], p.replicas.map((r) => [
      nodeLink(r.node), r.role, ...[r.term, r.lastIndex, r.appliedIndex].map((n) => (r.role === "unreachable" ? "" : count(n))), r.waitsFor,
    ])),
  ];
}

/** A thousand squares are no tab stops, so the keyboard gets a field. @param {PartitionStatus[]} partitions */
function partitionMap(partitions) {
  const number = h("input", { type: "number", min: "1", max: String(partitions.length), required: true });
  const squares = partitions.map((p) => {
    const label = `Partition ${p.partition}: ${condition(p).text}`;
    return h("a", { href: href("cluster", { partition: p.partition }), className: condition(p).tone, title: label, ariaLabel: label, tabIndex: -1 }, partitions.length <= 120 && p.partition);
  });
  return h("div", { className: "sheet padded" },
    h("div", { className: "map" }, squares),
    h("div", { className: "filters" },
      form(() => (location.hash = href("cluster", { partition: number.value })), field("Partition", number), h("button", {}, "Show")),
      line([healthy, ...troubles].map((t) => [badge(t.tone, t.text), " "]))));
}

/** @param {NodeStatus[]} nodes @param {PartitionStatus[]} partitions @param {string[]} leading */
function sites(nodes, partitions, leading) {
  const bySite = [...Map.groupBy(nodes, (n) => n.member.site ?? "")].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  return [
    leading.length > 0 && h("p", { className: "totals muted" }, "The sites that lead, in order: ", commas(leading.map((site) => name(site)))),
    bySite.map(([site, members]) => {
      const led = partitions.filter((p) => members.some((n) => n.member.id === p.leader));
      return [h("h2", {}, site ? ["Site ", name(site), " ", muted(`leads ${count(led.length)} of ${count(partitions.length)} partitions`)] : "Racks"), racks(members, partitions)];
    }),
  ];
}

/** @param {NodeStatus[]} nodes @param {PartitionStatus[]} partitions */
function racks(nodes, partitions) {
  const led = Map.groupBy(partitions, (p) => p.leader);
  const held = Map.groupBy(partitions.flatMap((p) => p.replicas), (r) => r.node);
  const byRack = [...Map.groupBy(nodes, (n) => n.member.rack ?? "")].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  const roomy = nodes.length <= 30;
  return h("div", { className: "racks" }, byRack.map(([rack, members]) => h("section", { className: "sheet padded" },
    h("h3", {}, rack ? name(rack) : "No rack", " ", muted(`${members.filter((n) => n.up).length} of ${members.length} up`)),
    h("div", { className: "nodes" }, members.map((n) => {
      const { id = "", addr } = n.member;
      const load = `leads ${led.get(id)?.length ?? 0} of its ${held.get(id)?.length ?? 0} partitions`;
      return h("a", { href: href("cluster", { node: id }), className: n.up ? "" : "bad", title: visible(`${addr}, version ${n.version ?? "unknown"}, ${load}`) }, name(n.member.name), " ", nodeBadge(n), roomy && muted(" ", load));
    })))));
}
