# S5: on a slow cluster an abandoned claim keeps its slot

Status: fixed.

An independent tester (a model) saw "open claims: got 1" once in
`anAbandonedClaimHoldsNoSlot`, with 32 busy loops on one core.

**Cause.** If a caller stops waiting for a `Claim`, the SDK repeats it to learn its token, and declines it. It gave that 2 s. After that the claim kept
its slot from other steps until its own attempt ran into it or ended. If the attempt died first, the claim was in doubt. I found this by reading, and forced it in a test.
I did not see the tester's failure again, so it may have had another cause too.

**Fix.** In all three SDKs: the caller still waits for 2 s at most, and the withdrawal goes on for as long as the attempt lives.

**Tests.** `TestAClaimIsWithdrawnHoweverLateItsAnswersCome`, and its twins in `test_interruptions.py` and `attempts.test.ts`. The old test now waits for the withdrawal if `Perform` has used up its 2 s, and is otherwise as it was.

## "paid true, sent false" is no wrong answer

The same tester saw that in `aReadThatRacesWithAFenceIsOneOrTheOther`. The mark that a token is read lands, its answer is lost, and the attempt is fenced.
The tool cannot be given the token, since the claim may as well be void. The check then makes the call, once, and it is on record, as after a crash between the read and the send.
`TestAReadWhoseAnswerIsLostIsMadeGoodByTheCheck` forces that. The old test now excuses only a task whose mark had an unanswered copy, and still demands that what is paid is on record.

A later checker (a model) saw it once more on a starved host. The news of the fence can also overtake an answer that is not lost, and seals the token just the same.
Holding those answers back showed it in 131 of 300 calls. The test was first eased to excuse that. It is as strict again, and the SDK is fixed: see [GT5](GT5-accepted-read-is-told-sealed.md).

The lost answer is a limit. The worker cannot know whether its mark landed before the fence, and the ledger cannot know that the answer was lost and that no call left.
