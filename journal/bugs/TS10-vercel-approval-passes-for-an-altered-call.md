# TS10: a Vercel approval passes for a call that was altered on the way

Status: fixed.

Its author (a model) found it while moving the adapter to stored turns. A charge of 300 was paused for an approval. The messages came back with 900 in that call, and 900 was charged.

**Cause.** The pause stored the calls' ids and no terms, and the AI SDK takes a resumed call's input from the messages, which pass through a browser.

**Fix.** The paused turn stores each call's intent, provider and amount, and the ledger answers STALE for others.

**Test.** "an approval does not pass for a call whose amount was changed on the way" in `sdk/typescript/test/stored.test.ts`.
