# Checking an orphan's calls before its lease ends

Tried, and left out. No form of it met the aim on all three seeds, and the forms that gain time harm workers that are alive.

## The problem

When a rack is lost at the peak, 99% of the orphans' claims are resolved after a little over 9 s. The aim: 7 s, and 22 s
for all, with at most 50 ms more on new work's p99 wait at the providers. A worker that pauses for 3 s must keep its attempt and get its effect.

## Where the time goes

From the history of one run of `rack-loss.json` at scale 0.4, where 99% took 9.1 s. `rack-silent.json` was within 0.5 s of it in every cell.

| Provider | Its check | Claims | Seconds until a quarter were found | Half | 90% | 99% |
| --- | --- | --: | --: | --: | --: | --: |
| card | repeats the call, 1 to 3 s | 783 | 6.0 | 6.8 | 8.4 | 9.3 |
| air | finds or bars, 2 s | 588 | 6.1 | 6.7 | 8.3 | 8.7 |
| hotel | the same, ten at a time | 395 | 6.0 | 6.7 | 7.3 | 7.5 |
| agency | searches, 2 s | 216 | 6.0 | 7.0 | 8.2 | 10.0 |

- **The floor is 5.5 s.** Only a retry can adopt a found claim, and retries come 5 to 5.5 s after the crash.
- **Leases** end 3.3 to 5 s after it, since the SDKs renew every 1.7 s. A check then takes up to 3 s, which makes 8.
- **Capacity** adds about a second. There is room for only part of the checks, and the rest wait for those. `hotel` has room for all.
- **A new leader's full terms** cost nothing that shows, since the last checks wait for room anyway. Nor can its 2 s hold
  on chores, which is over before the first lease ends.
- **The lookup provider** sets the tail. A miss there is checked again some seconds later, or after the bound of 14 s. Such
  claims were 0.3% of all here. In a small run they can pass 1%, which I take to be why some p99s below are near 10 s.

So no change to the scheduler reaches 7 s. Checks must start before the lease ends.

## The options

Commit f3b7c69 has an experiment that puts a silent attempt's calls in doubt and leaves the attempt live. It has none of the rules that
would make this safe, so its times are the best case. A silence under 2.5 s can be told only with more renewals, so
the rows with a star renew every 0.33 s.

These are `rack-loss.json` at scale 0.2, which has 1,000 orphans, with the times of the method in [earlier-figures.md](earlier-figures.md). Each cell has seeds 1, 2 and 3.
The machine's 32 cores were at a load of 60 to 210, so differences under a second mean little.

| | 99% resolved, s | Rise in the providers' p99 wait, ms |
| --- | --- | --- |
| As it is | 10.0, 8.8, 10.5 | 6, 15, 37 |
| As it is, with no node lost | 10.4, 8.9, 10.1 | 12, 18, 74 |
| As it is, with storm control off | 8.7, 8.1, 8.4 | 279, 146, 360 |
| Only the lookup provider's searches, after 1 s\* | 10.4, 9.4, 11.6 | 42, 83, 78 |
| Every check after 3.4 s\*, which a pause of 3 s never reaches | 9.6, 8.2, 10.0 | 40, 28, 58 |
| Every check after 2.5 s | 6.9, 6.8, 9.2 | 50, 60, 50 |
| Every check after 1.75 s\* | 6.7, 6.7, 7.7 | 158, 187, 153 |
| Every check after 1 s\* | 5.7, 5.7, 6.4 | 272, 383, 365 |
| The same, with calls in doubt still counted as the provider's load\* | 10.0, 8.0, 10.2 | 3, 0, 129 |

All claims were resolved within 22 s, no healthy attempt was fenced, and the audits counted nothing. But in three runs with
checks after 1 s a live attempt's `Fail` was refused, which fails the run. Three more lost their nodes to a full disk, and were run again.

At scale 0.4 and seed 1, checks after 2.5 s took the killed and the silent rack from 9.1 s to 7.0 and 7.1 s, with rises of 21 and 5 ms. On two more seeds
they took 7.9 to 9.2 s, against 10.4 to 14.8 s. The machine was then so busy that the generator mostly ran late.

**A search that changes nothing gains nothing.** It is the one check that is safe while a claim is CLAIMED, and only a tenth of the claims
have one. The others' checks bar the token or repeat the call.

**Checking sooner fills the provider.** A dead worker's call goes on for up to 3 s, and its check now runs beside it. The limiter
forgets a call once it is in doubt. When it went on counting them, it could not tell which had ended, and the gain was gone.

That leaves every check after about 2.5 s. It gains two seconds, and sits on both limits at once.

## What it does to a worker that is alive

`bench/pause`, in the same commit, pauses attempts for 3 s under leases of 5 s. Three runs of each gave the same counts, and no attempt was fenced.

| Of 100 attempts that pause | As it is | With checks after 2.5 s |
| --- | --- | --- |
| Between reading the token and calling a fencing provider | 100 get their effect | None does: the token is barred |
| As their tool starts, which then refuses with its token unread, at an idempotent provider | None is charged | The check charges 100 |

The second needs a pause that starts before the SDK has marked the token unread. Today that pause must outlast the lease.

It does not take a pause. A renewal that is 0.8 s late is silence too, and renewals have taken 5 s on [nodes short of CPU](failover.md#a-sudden-shortage-of-cpu).
In runs of about 150,000 calls on the busy machine, healthy calls were barred in one run of six after 2.5 s, 2 of them, and in all six after 1 s, 1 to 42 of them.
Without the experiment none was. Each false doubt also shuts its task's gate and adds writes, just when the ledger is slow.

## What a safe version needs

I reasoned through these, and built none.

1. A claim asks for early checks, so that older and hand-written workers never meet a claim in doubt that they did not fail.
2. The doubt is marked as early. ABSENT voids nothing until the attempt is fenced or fails the call, and the bound starts then.
3. The live attempt's `Fail`, `Mark` and repeated `Claim` get an answer in each state that a check can leave. A decline no longer frees the slot.
4. After a bar, every SDK claims again and **runs the tool a second time**, under a new token. A group that was barred in part needs the same.
5. No repeat goes out unless the token is known to have been read. That is a fourth write for each effect, or the wrong charges above.
6. A leader that is behind in reading renewals suspects nobody. It cannot see a queue that is still in a socket.

## The choice

Two seconds off an orphan's wait do not pay for tools that run twice and a wider window for a wrong charge. A firm that
wants them can set a shorter lease, which has the same kind of cost and needs no new rule.

## Wrong guesses

- **That cancellations put the floor at 8.2 s.** A retry cancels about a quarter of what it inherits, and that takes up to 3 s. But it first
  adopts each effect provisionally, and wayfarer counts the claim as resolved from then.
- **That the failover's full terms were a cheap second.** With no node lost, the figure is the same.
