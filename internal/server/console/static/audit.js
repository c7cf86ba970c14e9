// Who has changed keys, providers and limits.

import { empty, href, link, name, pager, table } from "./dom.js";
import { downloadButton } from "./download.js";
import { moment } from "./words.js";

const pageSize = 200;

/** @param {{kind: string}} record */
const kindOf = ({ kind }) => kind.replace("AUDIT_KIND_", "").toLowerCase();

/** @param {Context} context */
export async function auditPage({ params, call }) {
  const { records = [] } = await call("Admin/ListAudit");
  if (records.length === 0) return empty("No change is on record", "Changes of keys, providers and limits are listed here.");
  const from = Math.max(Number(params.get("from")) || 0, 0);
  const rows = records.toReversed().slice(from, from + pageSize).map((r) => {
    const { day, time } = moment(r.atMs);
    return [`${day} ${time}`, name(r.actor), name(r.namespace), [kindOf(r), " ", name(r.subject)], name(r.change)];
  });
  return [
    table(["UTC", "By the key", "Namespace", "Of", "Change"], rows),
    pager(from > 0 && link(href("audit", { from: from - pageSize }), "← Newer"), from + pageSize < records.length && link(href("audit", { from: from + pageSize }), "Older →")),
    downloadButton("Download as CSV", "audit.csv", ["time", "by", "namespace", "kind", "of", "change"],
      () => records.map((r) => [new Date(Number(r.atMs)).toISOString(), r.actor, r.namespace, kindOf(r), r.subject, r.change].map((text) => text ?? ""))),
  ];
}
