# QB10: a close waits for a doubt that no check frees

Status: fixed.

An independent tester (a model) found it. A closed task's `for_person` left out a doubt whose checks kept missing at a provider with no
late-call bound. So `intentledger close` waited for ever, and a program that watched the count never called a person.

**Cause.** The count went by a claim's state alone, and took every doubt to be a chore's to free. What checks have found is only in the leader's memory.

**Fix.** The leader adds the doubts whose last check was a miss that cannot void them, and shows their number as `unfound`. A miss is ABSENT, or UNKNOWN for a
call that may not be repeated. It cannot void if the provider has no bound, or if the call may lack its token.

Counting from the first miss would have been wrong the other way: a close puts running calls in doubt, and the next check finds most of them. So a miss counts only after 5 s in doubt.
The ledger cannot tell a provider with no search from one whose search is down. In a task that is being cancelled, both count.

Test: `TestACloseLeavesToAPersonTheDoubtsThatNoMissCanVoid`.
