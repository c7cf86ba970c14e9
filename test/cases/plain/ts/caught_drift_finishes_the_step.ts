// A job pays four sellers in a loop, which logs a failure and goes on. The bank declines the second once. The job is retried with
// the same list, and no process dies. Right: the second seller is paid, or the step is not done.
import { Declined, Ledger, lookupCheck, type Provider } from "intentledger";
import { control, named, play, same, told, verdict } from "../kit.js";

await play(async () => {
  const [sellers, books, declined] = [["s1", "s2", "s3", "s4"], new Map<string, string>(), new Set<string>()];
  const bank: Provider = { name: named("bank"), check: lookupCheck(({ token }) => (books.has(token) ? ["paid"] : [])), lateCallBoundMs: 60_000 };
  const ledger = new Ledger();
  await ledger.setProvider(bank);
  const pay = ledger.protect<{ batch: string; seller: string }, string>({
    name: "pay",
    provider: bank,
    intent: ({ seller }) => ({ kind: "payout", subject: seller }),
    inLoop: true,
    amount: 100,
    currency: "eur",
    async call({ batch, seller }, grant) {
      const token = await grant.readToken();
      if (seller === batch && !declined.has(batch) && declined.add(batch)) throw new Declined("try again later");
      return books.set(token, `${batch} ${seller}`), "paid";
    },
  });

  /** The batch is named after the seller who is declined. */
  async function job(batch: string) {
    const [caught, ends]: string[][] = [[], []];
    while (ends.length < 5 && ends.at(-1) !== "done") {
      const answer = await told(() =>
        ledger.run({ task: named(batch), step: "payouts" }, async () => {
          for (const seller of sellers) await pay({ batch, seller }).catch((error) => caught.push(error.code));
          return "all paid";
        }),
      );
      ends.push(answer.ok ? "done" : answer.error!.split(":")[0]);
    }
    const paid = [...books.values()].filter((row) => row.startsWith(batch)).map((row) => row.split(" ")[1]).sort();
    return { done: ends.includes("done"), all: same(paid, sellers), text: `the tries ended [${ends}] and caught [${caught}]; paid [${paid}]` };
  }

  const last = await job("s4");
  control(last.done && last.all, last.text);
  const second = await job("s2");
  await verdict(second.all || !second.done, named("s2"), second.text);
});
