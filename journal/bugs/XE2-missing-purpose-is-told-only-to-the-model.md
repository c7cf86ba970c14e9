# XE2: a missing `purpose` is told only to the model

Status: fixed. Found by a model tester.

A payment tool has no `purpose`, and its step has `allow_undone`. The ledger's refusal goes to the model, which apologises, and the step finishes for good with nothing paid. A provider or a budget that was never set did the same.

**Cause.** The ledger gave this mistake advice for a model, like a slot that is taken. The adapters also handed a model every NOT_FOUND.

**Fix.** A refusal over how a tool is defined has no advice, which the protocol already defines as "not a model's to handle". Its message still says what to add. The adapters end the run over it, and over any NOT_FOUND but that of a token. Refusing the tool when it is defined would have copied the ledger's rules into three SDKs, and missed every intent that is a function.

**Tests.** `test_a_mistake_in_the_program_ends_the_run`, and its twin in `vercel.test.ts`.
