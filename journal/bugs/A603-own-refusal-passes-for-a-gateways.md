# A603: a tool's own refusal passes for a gateway's

Status: fixed.

A model tester found it. A tool refused a fare of 503, or the Gateway Inn, before it read its token. Its claim waited for a person.

**Cause.** K602's fix matched the bare number and the bare word.

**Fix.** No error's wording counts any more. See [A709](A709-a-tools-own-error-passes-for-a-lost-reply.md), which has the test.
