"""Vercel AI SDK: the reader aborts a stream after the booking and before the charge. The job runs again, and its model chooses
another hotel. It needs Node, and builds the TypeScript SDK of the checkout that run.py was started in.
Right: the aborted run does not finish the step; in the end there is one room and one charge."""

import json
import os
import shutil
import subprocess
from pathlib import Path

from kit import DIR, control, end, play, verdict

PROGRAM = """
import { isStepCount, simulateStreamingMiddleware, tool, wrapLanguageModel } from "ai";
import { MockLanguageModelV4 } from "ai/test";
import { Ledger, lookupCheck } from "intentledger";
import { streamText } from "intentledger/vercel";
import { z } from "zod";

const ledger = new Ledger();
const usage = { inputTokens: { total: 1 }, outputTokens: { total: 1 } };

function scripted(turns) {
  async function doGenerate() {
    const said = await turns.shift()();
    const last = typeof said === "string";
    const part = last ? { type: "text", text: said } : { type: "tool-call", toolCallId: crypto.randomUUID(), toolName: said[0], input: JSON.stringify({ what: said[1] }) };
    return { content: [part], finishReason: { unified: last ? "stop" : "tool-calls" }, usage, warnings: [] };
  }
  return wrapLanguageModel({ model: new MockLanguageModelV4({ doGenerate }), middleware: simulateStreamingMiddleware() });
}

async function scenario(label) {
  const task = `${label}-${crypto.randomUUID()}`, sold = new Map(), reader = new AbortController();
  const provider = { name: task, check: lookupCheck(({ token }) => sold.get(token) ?? null), lateCallBoundMs: 60000 };
  await ledger.setProvider(provider);
  const call = async ({ what }, grant) => (sold.set(await grant.readToken(), what), what);
  const selling = (kind) => tool({ inputSchema: z.object({ what: z.string() }), execute: ledger.protect({ name: kind, intent: () => ({ kind }), ...(kind === "payment" && { purpose: "charge", currency: "usd" }), provider, ifDiffers: "keep", call }) });
  const tools = { book: selling("lodging"), pay: selling("payment") };

  async function job(hotel, options, between = () => {}) {
    const model = scripted([() => ["book", hotel], async () => (await between(), ["pay", "card"]), () => "Done."]);
    const run = await streamText(ledger, { task, step: "plan", requires: [] }, { model, tools, prompt: "Plan my trip.", onError() {}, ...options });
    return run.ended.then(({ result }) => result, (error) => ({ threw: error.name }));
  }
  const steps = { stopWhen: isStepCount(10) };
  const first = label === "aborted" ? await job("Harbour", { ...steps, abortSignal: reader.signal }, () => reader.abort()) : await job("Harbour", label === "plain" ? steps : {});
  return [first, await job("Station", steps), [...sold.values()]];
}

console.log(JSON.stringify([await scenario("plain"), await scenario("aborted"), await scenario("no-stop-when")]));
process.exit(0);
"""


def main():
    if not shutil.which("npm"):
        end("SKIPPED", "it needs Node")
    sdk = DIR / "sdk"
    shutil.copytree(
        Path(os.environ["INTENTLEDGER_SRC"], "sdk/typescript"),
        sdk,
        ignore=shutil.ignore_patterns("node_modules", "dist", "build"),
    )
    subprocess.run(["npm", "ci", "--no-audit", "--no-fund"], cwd=sdk, check=True)
    (sdk / "case.mjs").write_text(PROGRAM)
    plain, aborted, aside = json.loads(subprocess.check_output(["node", "case.mjs"], cwd=sdk))
    control(plain == ["Done.", "Done.", ["Harbour", "card"]], f"a stream that is read to its end gave {plain}")
    right = isinstance(aborted[0], dict) and aborted[1:] == plain[1:]
    verdict(right, f"the two runs, and what was sold: {aborted}. Not judged: with the default stopWhen {aside}")


play(main)
