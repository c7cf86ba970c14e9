# The server's rules against wrong effects

The first release never booked a slot twice, and still lost money. Its own check made a $5,000 charge that the tool had
refused. A retried job was handed a cancelled booking, and paid for it. Two changes from one original left two bookings.
A clock jump charged twice. Each had a small program that showed it, and in most no claim stayed open, so nobody was told.

The rules are in [protocol.md](../docs/protocol.md). This is why they have their shape, and what testing them found.

## Choices

**An unread token is logged, but only when the read is late.** Logging every read would add a write to each effect.
Logging none leaves a killed worker's waiting tool to be "repeated". So a tool that reads at once costs nothing, and a
slow one costs two writes. The price is the window before "unread" lands.

**A step remembers links, and most have none.** Begin at a finished step must know whether its effects stand. Keeping
every step's claims would grow each stored step, and make each retry read them. Instead the fold of a cancellation adds
a link to the claim's own step, which needs no fact, and only being handed another step's effect writes one. A step
without links is answered `done` with no further read.

**Reopening searches 64 KiB of history.** A finished step has no list of its claims. The first version walked back to
the step's epoch 1. For a step that lived long, or any step after a restore, that was the whole task. Now a finish
links the claims that lie further back than the search goes. In a task of 20,000 effects, a reopening takes under 100 reads.

**A succession belongs to the step that began the cancellation.** That was already stored. A second canceller is answered
as before and gains a link, so released SDKs need no new refusal at Resolve: they meet a CONFLICT at their claim.

**Dry claims are judged by the server.** Each SDK had predicted them from two reads and a copy of the name folding.

**Clocks are guarded three times.** Nodes outvote one wrong clock, which keeps stamps and listed ages right. That fails
when a node starts wrong and hears only one other, so a chore also carries the claiming worker's view and the logged
time in doubt, and the checking worker adds its own. A stamp in the future is remembered, because time would catch up with it.

**"No cancel function" is believed slowly and dropped at once.** A close never returns to an effect that it took for kept,
so a wrong "cannot" does harm, while a wrong "can" only waits.

## What reading and testing found

The rules were written first, and then reviewed and tested by a model that had not written them. It read the code before
it extended the models, so they share no code with the ledger but are not blind to it. All of these came from reading,
most while writing a model's version of the rule:

| Fault | Now |
| --- | --- |
| Reopening a step that had lost a succession panicked. | Scenario `successors` |
| A dry run past the step's own cancellation panicked: such a claim counts twice among the step's unresolved ones. | Scenario `dry` |
| A dry run that cancelled over 32 archived effects missed the holders after them, and said "granted". | `TestADryRunSeesPastAllThatItCancels` |
| A reopening could read a whole task, and a dry run's budget every holder of 256 wide slots. | `TestNoRequestReadsMuchOfABigTask` |
| A worker's CANCELLED was ignored if the cancellation had meanwhile been dropped, so a cancelled effect stayed COMMITTED. | Scenario `no_cancel` |
| A step that once asked for a cancellation which failed, and was then handed the effect, stayed done when it was cancelled after all. | Scenarios `no_cancel` and `hold` |
| A `Fail` in doubt for an unread claim had a check make the call. | Scenario `unread` |
| A correction changed an event of the history that had been read. | The witness's history check |
| A worker without a cancel function could overrule one with it, while the leader's directory lagged. | No test stages the lag |
| A node that was cut off took its own wrong clock for the agreed one, and won the next tie with it. | `TestOneWrongClockIsOutvoted` |
| A new leader waited half the logged time in doubt before its first note, so short-lived leaders added nothing. | `TestTimeInDoubtIsLoggedSeldomAndCountsOnFromTheLog` |

With those mended, the random tests found no wrong ruling. That alone would say little, so each rule has a planted bug.
Three of the twelve were missed at first, or caught only after 300 seeds. Agents were seldom handed another step's effect
before it was changed, and seldom sent a late "unread". And a leader with a wrong clock lists right ages as long as it
stamped the claims itself, so the simulator now judges each entry's stamp too.

One guess was wrong: that turning off one clock guard would show as a double charge. With the other two in place it shows
only as a wrong stamp. To show that the double-charge check can fail, the simulator keeps workers of the first release,
which trust the stamp alone.

## What is left

- A worker that is killed before "unread" lands still leaves a claim that is repeated.
- If a worker cancels an effect and dies, and all that come after it for ten minutes cannot cancel, the effect counts as kept.
- `needs_token` is not guarded by the settings' version: the last request wins. Neither value is safe for every provider.
- Begin at a finished step reads each effect that it was handed by other steps. That grows with the step, not the task.
