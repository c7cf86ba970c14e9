# Checking against the second release

## Which load for the roll

The outside check predicts every answer, and answers change in the middle of a roll, so neither its old model nor its new one fits. This release's `wayfarer` may need level 2
from its first request. The second release's own `wayfarer` is what an upgrade really meets, and its audit goes by the providers' books. So that is the load, with whole trips, crashes and pauses.

Its first run failed. Money was right, but 3 of 4,527 trips had a step that never finished, and the same workload on the second release's nodes was clean. My first guess was STALE, of which a
second run had three. But those steps were retried. The three that hung were refused as UNDONE in the middle of an attempt, since a booking step had been reopened after they began.
The old program takes any UNDONE for "finished long ago, do not retry", which is what the old manual said. So it dropped a step that had never finished.

That refusal is meant. Taking failed pending bookings out of the workload would have made the run pass, and hidden a break that users will meet. The workload and the audit stay, and a
patch of a few lines has the old agents take the upgrade step: reopen an undone step that has no result, and retry a stale one.

## The old scenarios

The first release's all passed. Four of the second's failed, in all three SDKs. One was a fault: in observe-only mode an old SDK reports a declined call as ended, and all later
calls of that attempt were STALE. Another, paying again after one's own payment has failed, was refused with no way for an old SDK to go on. The rules were changed for both. The others
are in `.ci/released-skips`, with their reasons.

## The outside check

Its model gained the order of steps, the one successor, and the two loose ends that its agents can cause. It was written from the protocol and from a reading of the rules' code, so
it shares no code with the ledger but is not an independent reading. Its agents had taken UNDONE for the end of a step too, and left FOUND claims that nobody would adopt.

## The outside checks at 0.7.0

These programs were written for earlier releases, by testers who were models. Those below hold only as copies. The others hold as written.

| Program | What its copy changes |
| --- | --- |
| Three of the 129 Python cases | They state the purposes of a hold and its captures, a step's `input`, and an account. Their verdicts are the same. |
| Generated trips | A model's step gives `requires=[]`, and a refund states its purpose and key. |
| The roll from 0.6.0 | It restores with `--unsigned`, confirms the keys, and takes a partial page's totals from `totals_by_budget`. |
| The release of a hold beside lost partitions | It names the silent nodes with `--stopped`. |
| Python and TypeScript workers under node faults | Steps give `allow_undone`. The rig's stand-in for a person also settles claims that may only be searched for. |

The workers' checker knew an older protocol, and had 242 complaints about a run of 2,026 tasks. Nine were claims that waited for that person. The rest came from four rules, which its copy now looks up in the workers' own record:

- A payment with no needs is UNFOUNDED once a booking that was granted before it is cancelled.
- A released step is listed if it was rightly refused as UNDONE, or had lost an effect that it was handed.
- A close that keeps leaves a room LOST if a worker already had its cancellation.
- A finished step counts on what any of its attempts was handed.

Each rule has doctored records that must fail. A second model reviewed the changes, and found the third rule too wide, since it allowed any cancellation within a second of the close. Workers now record when they get the chore.

At c9bf0bb8 the 146 cases, the 12 finds, the upgrade, the roll and 5,000 trips held. Six cases first ran out of ports, so their folder was run again with more. New work went on through a retention, with none shed.

The workers' check passed once, at e72f7c1c, and **failed** at c9bf0bb8 on one task of 2,012. A step replaced its room, the new call timed out, and the step was then UNDONE over a later step's room.
The old room is listed as LOST, as the protocol says. The checker has always counted that as a failure, since a booking has gone. It was neither changed nor run again.
