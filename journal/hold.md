# The hold

## The problem

With all three disks put back from cold copies, status was healthy and a retried job was charged again. Any restore forgets effects that exist.

## Who must know

A restored cluster is held from its first entry. Disks that are put back are harder: any replica may become the leader, and the flag may have been
given to one node only. So the *debt* of a hold is a random number in a replica's standing, and rides on all its messages until it has seen a hold
with that number committed. No leader is elected with that replica's vote, or commits with its help, without having heard of it. `vouch` uses the same debt.

My first idea was to order holds by time. A wrong clock could then make a new one look honoured already, so they are a set.

A release names the floor of the hold that its operator saw, so a late copy releases no later one.

## Epochs that are new

No epoch, fence or token may be issued twice, even for steps that the backup never saw, and even if one backup is restored twice. A counter in the
backup cannot give that. The floor is the time in microseconds instead: no step has had an attempt in each, and it stays below the 2^53 that the released
TypeScript SDK can hold. Epochs after a restore are ugly, and cost seven bytes more.

I first added a fixed step of 2^32 to the last floor, in case the clock had gone back. The simulator issued an epoch twice in seed 594: two holds within
71 minutes both took the step, one in the lost history and one after it. The step is now random, and taken only if the clock has really gone back.

## No repeats, with released workers

A released SDK decides by a claim's time whether to repeat its call, and knows no flag. It is shown a time of 0. But a lookup that searches a
window around that time would then miss an effect that exists, so such a worker's ABSENT voids nothing. A worker that says it heeds `search_only` gets the real time.

## Import

An import is an attempt that begins, is granted, commits and ends in one write. It needs no new kind of fact, and the step's retry inherits the effect
under the drift guard like any other. A separate list of imported effects would have missed a retry that picks other dates.

A held partition answers `Begin` with `unavailable`, which every released SDK already waits out.

## In the simulator

A fifth of the seeds copy all disks at one moment, and put them back after the audit. Terms and indexes are then used again, so the committed history can
judge nothing. That last part is judged by the providers' books alone, with an operator who reconciles from them.
