# VD2: erasure leaves names and digests

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. Erased data stays: names of tasks and steps, a guessable digest of each exclusive slot's subject, and tokens, amounts and keys in the feed.

**Trigger.** Erasure with default options.

**The reviewer's view.** Bug: keep keyed hashes in place of names and digests.

It has no failing test yet.
