// The limits and slots that many tasks share.

import { actions, badge, commas, empty, field, form, h, href, line, link, muted, name, notice, openDialog, pager, table } from "./dom.js";
import { failedChange } from "./note.js";
import { count, currency, spanWords, unreached } from "./words.js";

const pageSize = 50;

/** @param {Context} context */
export async function accountsPage(context) {
  const { params, call } = context;
  const [prefix, after] = [params.get("prefix") ?? "", params.get("after") ?? ""];
  const [page, troubled, { accountRules = [] }] = await Promise.all([
    call("Review/ListAccounts", { prefix, after, limit: pageSize }),
    call("Review/ListAccounts", { troubled: true, limit: 1000 }),
    call("Review/ListProviders").catch(() => ({ accountRules: [] })), // The page must open while the directory is down.
  ]);
  const { accounts = [], nextAfter } = page;
  return [
    unreached(page.unreached ?? [], "accounts"),
    troubled.overlaps?.slice(0, pageSize).map(({ holders }) => notice("bad", "Two tasks hold one exclusive slot: ", commas(holders.map(holder)), ".")),
    troubled.accounts && notice("bad", "Over their limits: ", commas(troubled.accounts.slice(0, pageSize).map((a) => accountLink(a.name))),
      troubled.accounts.length > pageSize ? ", and more." : "."),
    prefix && h("p", {}, "Those whose names begin with ", name(prefix), ". ", link(href("accounts"), "Show all.")),
    accounts.length > 0
      ? h("div", { className: "accounts" }, table(["Account", "Limit, in minor units", "Used", "Left", "Starts again", ""], accounts.map((a) => row(a, context))))
      : !page.unreached && empty("No such account is set", "An operator opens one with ", h("code", {}, "intentledger account set"), "."),
    pager(after && link(href("accounts", { prefix }), "← First page"), nextAfter && link(href("accounts", { prefix, after: nextAfter }), "Next page →")),
    accountRules.length > 0 && [h("h2", {}, "Compulsory"), h("div", { className: "rules" }, table(["At the provider", "Of the kind", "Account", "Exclusive"], accountRules.map(rule)))],
  ];
}

/** @param {string} account */
const accountLink = (account) => link(href("accounts", { prefix: account }), name(account));

/** @param {SlotHolder} held */
const holder = (held) => [link(href("task", { name: held.task }), name(held.task)), held.from !== undefined && spanWords(held)];

/** @param {AccountRule} rule */
function rule({ provider, kind, account, exclusive }) {
  return [...[provider, kind].map((text) => (text ? name(text) : muted("any"))), account ? name(account) : muted("none"), exclusive ? "yes" : muted("no")];
}

/** @param {Account} account @param {Context} context */
function row(account, context) {
  const left = BigInt(account.limit ?? 0) - BigInt(account.used ?? 0);
  const counts = account.recounting
    ? [badge("warn", "being counted again"), muted("unknown")]
    : [count(account.used), left < 0n ? badge("bad", `${count(-left)} over`) : count(left)];
  return [
    name(account.name),
    [count(account.limit), currency(account)],
    ...counts,
    account.period ? [`each ${account.period.replace("PERIOD_", "").toLowerCase()} `, muted(account.timeZone)] : muted("never"),
    context.who.role === "operator" && h("button", { value: `limit ${account.version} ${account.name}`, onclick: () => openLimitDialog(account, context) }, "Change…"),
  ];
}

/** @param {Account} account @param {Context} context */
function openLimitDialog(account, { call, settled }) {
  const input = h("input", { required: true, inputMode: "numeric", pattern: "\\s*[0-9]{1,18}\\s*", title: "A whole number, with no separators", value: account.limit ?? "0" });
  const problem = line();

  async function submit() {
    const { period, timeZone, version } = account;
    const limit = String(BigInt(input.value));
    try {
      await call("Review/SetAccount", { name: account.name, currency: account.currency, period, timeZone, version, limit });
      dialog.close();
      settled(notice("good", "The limit of ", name(account.name), ` is ${count(limit)}`, currency(account), "."));
    } catch (error) {
      problem.replaceChildren(notice("bad", failedChange(error)));
    }
  }

  const dialog = openDialog("Change a limit",
    h("p", {}, name(account.name), ` has used ${count(account.used)}`, currency(account), ". A lower limit cancels nothing."),
    form(() => void submit(), field("Limit, in minor units", input), problem, actions("", h("button", { className: "primary" }, "Set the limit"))));
}
