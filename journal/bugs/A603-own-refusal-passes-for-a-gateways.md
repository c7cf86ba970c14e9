# A603: a tool's own refusal passes for a gateway's

Status: fixed.

A model tester found it. A tool refused a fare of 503, or the Gateway Inn, before it read its token. Its claim waited for a person.

**Cause.** K602's fix matched the bare number and the bare word.

**Fix.** All three SDKs now want a status's whole phrase, or a number that is called a status.

**Test.** Those of K602.
