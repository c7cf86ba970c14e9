# XG23: a miss from a cache frees a slot

Status: fixed.

A model tester found it by reading RFC 9111 beside the code. A cache could answer a search with a miss from before the call had landed.

**Cause.** Searches asked for no fresh answer, and did not look at `Age`.

**Fix.** They send `Cache-Control: no-cache`, and an answer with an `Age` above 0 proves no miss.

**Test.** `TestAMissFromACacheProvesNothing`.
