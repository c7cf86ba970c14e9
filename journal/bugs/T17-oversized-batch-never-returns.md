# T17: oversized batch never returns

Status: fixed.

An independent tester (a model) found it in d979f05. In Go, a batch of 50,000 effects never returns.

**Cause.** A node ends a stream on a message of over 131,072 parts, and the SDK sent it again. Its own guard counted five named lists, and a batch was not among them.

**Fix.** The SDK counts a large request's parts as a node does, and refuses it as invalid. TypeScript and Python had the same gap.

**Tests.** `aHugeBatchIsInvalid`, and `attempts.test.ts`.
