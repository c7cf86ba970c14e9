# FA25: sub-agent charges beside a refusal

Status: fixed.

An independent tester (a model) found it in d979f05. Under the Vercel adapter, a sub-agent's charge went out beside a refused booking.

This is one instance of [a shared cause](causes.md#failures-did-not-stop-a-turn), which has the fix.

Test: `sdk/typescript/test/turns.test.ts`.
