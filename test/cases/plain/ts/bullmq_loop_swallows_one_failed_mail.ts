// A BullMQ job mails four people in a loop, which logs a failed send and goes on. The mail server turns the second away once, and
// the worker of the retry is killed just after that mail. Needs `valkey-server` on PATH, `bullmq` and `ioredis`.
// Right: each gets one mail, and the job completes only then.
import { spawn } from "node:child_process";
import { appendFileSync, existsSync, readFileSync, writeFileSync } from "node:fs";
import { Queue, QueueEvents, Worker } from "bullmq";
import { Declined, Ledger, lookupCheck, type Provider } from "intentledger";
import { control, die, named, play, PORT, same, show, sleep, told, verdict } from "../kit.js";

const connection = { host: "127.0.0.1", port: PORT };
const PEOPLE = ["u1", "u2", "u3", "u4"];
const outbox = () => (existsSync("outbox") ? readFileSync("outbox", "utf8").trim().split("\n").map((line) => line.split(" ")) : []);
const mailed = (comment: string) => outbox().filter((mail) => mail[1] === comment).map((mail) => mail[2]).sort();
const first = (event: string) => !existsSync(event) && (writeFileSync(event, ""), true);
const mail: Provider = {
  name: named("mail"),
  check: lookupCheck(({ token }) => outbox().filter((one) => one[0] === token).map(() => "sent")),
  lateCallBoundMs: 60_000,
  nothingToUndo: true,
};

function work() {
  const ledger = new Ledger();
  const send = ledger.protect<{ comment: string; user: string }, string>({
    name: "send",
    provider: mail,
    intent: ({ user }) => ({ kind: "mail", subject: user }),
    inLoop: true,
    async call({ comment, user }, grant) {
      const [token, troubled] = [await grant.readToken(), comment === "troubled" && user === "u2"];
      if (troubled && first("declined")) throw new Declined("try again later");
      appendFileSync("outbox", `${token} ${comment} ${user}\n`);
      return troubled && first("killed") ? die() : "sent";
    },
  });
  const notify = (comment: string) =>
    ledger.run({ task: named(comment), step: "notify" }, async () => {
      for (const user of PEOPLE) await send({ comment, user }).catch((error) => console.error(user, error.code));
      return "notified";
    });
  new Worker("mentions", (job) => notify(job.name), { connection, lockDuration: 5000, stalledInterval: 2000 });
}

if (process.argv[2]) work();
else
  await play(async () => {
    spawn("valkey-server", ["--bind", "127.0.0.1", "--port", String(PORT), "--save", ""], { stdio: "ignore" });
    await sleep(1000);
    await new Ledger().setProvider(mail);
    const start = (): unknown => spawn(process.execPath, [process.argv[1], "worker"], { stdio: "inherit" }).on("exit", start);
    start();
    const [queue, events] = [new Queue("mentions", { connection }), new QueueEvents("mentions", { connection })];
    const job = (comment: string) => told(async () => (await queue.add(comment, {}, { attempts: 5, backoff: 500 })).waitUntilFinished(events), 70);

    const plain = await job("plain");
    control(plain.ok && same(mailed("plain"), PEOPLE), `a plain job was ${show(plain)}`);
    const troubled = await job("troubled");
    const right = troubled.ok && same(mailed("troubled"), PEOPLE) && existsSync("killed");
    await verdict(right, named("troubled"), `the job was ${show(troubled)}, and mailed [${mailed("troubled")}]`);
  });
