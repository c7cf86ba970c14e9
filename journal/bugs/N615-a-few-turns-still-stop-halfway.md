# N615: a few turns still stop halfway

Status: open.

The generated test found it, on the rules alone. Of 40,000 random turns, 152 passed and were then refused. After N611 to N614, 6 do.

**Cause.** The dry run predicts the rules, and does not run them. Three are a retry's additions that are DRIFT. One is a retry's turn that its call book answers only after a new call.
One has two equal charges with different needs, and one has a refund that equals both an earlier refund and a planned fall.

**Attempt.** N611 to N614 extended the prediction. `knowsPrice` still counts the bookings that a turn has cancelled, unless it books another, which may explain some of the rest.
Making the calls on a copy of the task would end the class, and was not tried.

**Test.** `TestKnownN615ATurnPassesAndIsThenRefused`, with the seeds in `testdata/misjudged_turns.txt`.
