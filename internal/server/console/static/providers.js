// Each provider's backlog: the claims that wait for it, and its queue of chores.

import { empty, h, href, link, muted, name, pager, table } from "./dom.js";
import { count, duration, hold, outages, unreached } from "./words.js";

// Each row asks every partition, so a page is short.
const pageSize = 20;

/** @param {Context} context */
export async function providersPage({ params, who, call }) {
  const [{ providers = [] }, status] = await Promise.all([call("Review/ListProviders"), call("Admin/Status")]);
  const queues = status.providers ?? [];
  const own = new Map(queues.filter((q) => q.namespace === who.namespace).map((q) => [q.name, q]));
  const foreign = queues.filter((q) => q.namespace !== who.namespace);
  const from = Math.max(Number(params.get("from")) || 0, 0);
  const busyFirst = providers.toSorted((a, b) => Number(own.has(b.name)) - Number(own.has(a.name)));
  const backlogs = await Promise.all(busyFirst.slice(from, from + pageSize).map(async (provider) => (
    { provider, waiting: await call("Review/ListWaiting", { provider: provider.name, limit: 1 }) })));

  const rows = backlogs.toSorted((a, b) => Number(b.waiting.total ?? 0) - Number(a.waiting.total ?? 0)).map(({ provider, waiting }) => {
    const oldest = waiting.claims?.[0];
    return [
      link(href("queue", { provider: provider.name }), name(provider.name)),
      waiting.total ? h("strong", {}, count(waiting.total)) : muted(waiting.unreached ? "unknown" : 0),
      oldest ? [h("strong", {}, duration(oldest.ageMs)), " ", muted(oldest.why)] : muted("–"),
      ...chores(own.get(provider.name), status.serving),
      provider.lateCallBoundMs === undefined ? muted("none") : duration(provider.lateCallBoundMs),
      provider.needsToken ? "yes" : muted("no"),
      count(provider.version),
    ];
  });
  return [
    hold(status),
    outages(status, who),
    unreached([...new Set(backlogs.flatMap(({ waiting }) => waiting.unreached ?? []))], "claims"),
    providers.length > 0
      ? table(["Provider", "Waiting claims", "The oldest", "Chores due", "Batches out", "Late-call bound", "Needs the token", "Settings version"], rows)
      : empty("No provider is set", "A claim must name one. Set it with an SDK, or with ", h("code", {}, "intentledger provider set"), "."),
    pager(from > 0 && link(href("providers", { from: from - pageSize }), "← Previous"),
      from + pageSize < providers.length && link(href("providers", { from: from + pageSize }), "Next page →")),
    foreign.length > 0 && [
      h("h2", {}, "Chores in other namespaces"),
      table(["Namespace", "Provider", "Chores due", "Batches out"], foreign.map((q) => [q.namespace, name(q.name), ...chores(q)])),
    ],
  ];
}

/** A provider with no queue has no chores only if every partition serves. @param {ProviderStatus | undefined} queue @param {boolean} [serving] */
function chores(queue, serving) {
  if (queue) return [count(queue.queued), [count(queue.batchesOut), muted(` of ${count(queue.limit)}`)]];
  return [muted(serving ? 0 : "unknown"), muted(serving ? 0 : "unknown")];
}
