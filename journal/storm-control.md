# Storm control

## The problem

In workloads/rack-loss.json 5,000 claims fall in doubt at once, at providers that are 87% full and
queue. The aim: 99% resolved within 20 s of the crash and all within 30 s, at most 1.2 checks a claim,
and at most 250 ms more on new work's p99 wait at the provider. With no control the model below
resolves them in 11 s, and adds 625 ms.

## The floor

Take the provider `air`; `card` and `agency` have the same ratios. It has 4,140 places, and new work
holds 1,800/s x 2 s = 3,600, which leaves 540. Its share of the orphans is 1,500.

- Leases take 5 s, or 5.65 s on a partition that failed over.
- Checks alone are 1,500 x 2 s / 540 = 5.6 s, in three waves of 2 s. So nothing can beat **11 s**
  without delaying new work.
- A found claim is unresolved until it is adopted or cancelled, and about a quarter are cancelled. That is
  2.5 s of service a claim, or 6.9 s. With their new bookings in the same spell it is 3 s, or 8.3 s.
- The last check's cancellation follows it, and takes up to 3 s on a provider that is no longer full.

So the floor is 5 + 6.9 to 8.3 + 1 to 3, or **13 to 16 s**. Orphaned trips make no calls while they
wait, which frees some more: with that in the model, a stated capacity gives 12.0 s. `hotel` checks ten
at a time, and has a floor of one check and one cancellation, 10.65 s at most.

## The model

internal/server/chores/model_test.go runs 24 real Trackers and a real Queue in virtual time, around a stand-in
ledger and provider. At the crash a third of the partitions and the provider's owner are gone for 650 ms,
so the owner meets the storm with no memory. Every figure here is from that model, not from a cluster.
It leaves out disk and CPU time, and the wait for a lookup provider's bound.

| scenario | how it differs from `air` |
| --- | --- |
| air-trips | Calls come from five-step trips, which stall while orphaned. Elsewhere they never let up. |
| card, hotel, agency | As in the workload: checks of 1 to 3 s; batches of ten; a third of the size. |
| tenth | A tenth of the size. |
| noisy | Calls and checks are lognormal, with a sigma of 0.6. |
| fast | Calls and checks take 100 ms. About 130 ms of its rise is the burst of calls after the failover. |
| 95-full | 3,790 places. |
| half-full, roomy | 250 calls/s, with 1,000 and 10,000 places. |
| quiet | 5 calls/s, with 200 places. |
| refusing, rate-limited | It refuses when full; it refuses above 2,070 requests/s, and has no capacity to state. |
| outage | air-trips, with everything failing from 4 s to 9 s after the crash. That puts 9,000 more claims in doubt. |
| slowed | 10,000 places, and it takes twice as long from 4 s after the crash, through no fault of the chores. |

## The options

1. **No control.**
2. **A fixed share** of the stated capacity, or of the calls' concurrency when none is stated. It kept the
   pause after THROTTLED and the probing of a provider that is down. Commit 9880b73 has it.
3. **An adaptive limit:** a ceiling on the provider's concurrency, less the calls in flight. The ceiling is
   stated, or inferred from latency.

I tuned on seeds 1 to 8. The tables are seeds 101 to 110, from
`go test ./internal/server/chores -run '^$' -bench Storm -benchtime 10x` at that commit.

Seconds until 99% are resolved, the median (and until all are, in the worst seed):

| | off | 5% | 10% | 20% | 10% of calls | adaptive, inferred | adaptive, stated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| air | 11.2 (11.6) | 25.4 (26.8) | 16.9 (18.1) | 12.7 (14.4) | 17.9 (19.4) | 15.6 (16.4) | 15.5 (16.4) |
| air-trips | 10.6 (11.0) | 25.3 (27.0) | 16.8 (18.1) | 12.3 (14.0) | 19.1 (20.4) | 15.5 (16.4) | 12.0 (12.5) |
| card | 11.4 (12.3) | 25.4 (27.4) | 16.9 (18.5) | 13.2 (14.8) | 18.0 (19.9) | 15.0 (17.1) | 15.8 (18.1) |
| hotel | 10.4 (10.7) | 12.2 (13.1) | 10.4 (10.7) | 10.4 (10.7) | 10.6 (11.3) | 10.6 (11.6) | 10.4 (10.7) |
| agency | 11.2 (11.7) | 25.5 (27.2) | 16.8 (18.1) | 12.7 (14.3) | 17.9 (19.2) | 15.5 (16.5) | 14.8 (17.3) |
| tenth | 11.0 (11.7) | 27.2 (28.0) | 16.9 (18.3) | 12.6 (13.8) | 17.8 (19.1) | 15.0 (18.0) | 15.4 (19.9) |
| noisy | 14.2 (27.1) | 26.2 (36.8) | 18.0 (27.1) | 15.0 (32.8) | 19.1 (32.5) | 16.9 (29.5) | 16.8 (27.9) |
| fast | 7.4 (7.5) | 25.5 (26.2) | 15.4 (16.1) | 13.0 (14.2) | 16.3 (16.9) | 12.8 (14.2) | 14.9 (15.8) |
| 95-full | 11.9 (12.3) | 28.0 (29.9) | 19.4 (20.7) | 15.2 (15.9) | 19.8 (21.6) | 30.3 (33.6) | 30.1 (36.5) |
| half-full | 12.9 (13.6) | 81.3 (86.1) | 44.1 (47.4) | 25.8 (27.9) | 81.6 (85.1) | 30.5 (33.7) | 16.2 (17.4) |
| roomy | 10.4 (10.7) | 15.6 (16.4) | 12.2 (12.6) | 10.5 (10.7) | 81.6 (85.1) | 30.5 (33.7) | 10.5 (10.7) |
| quiet | 25.9 (26.9) | 379.5 (390.9) | 192.0 (196.9) | 99.6 (103.6) | 471.8 (483.6) | 47.9 (54.2) | 30.0 (32.4) |
| refusing | 17.4 (25.7) | 25.4 (26.8) | 16.8 (19.7) | 18.3 (26.3) | 17.9 (19.8) | 17.1 (19.2) | 16.6 (19.6) |
| rate-limited | 17.6 (18.3) | 28.0 (30.2) | 17.9 (19.2) | 14.9 (16.3) | 17.9 (19.2) | 15.7 (17.0) | 15.7 (17.0) |
| outage | 23.1 (23.9) | 92.0 (124.9) | 53.5 (77.4) | 30.2 (43.8) | 64.6 (104.8) | 55.8 (114.6) | 65.0 (106.1) |
| slowed | 15.2 (15.7) | 26.0 (27.3) | 18.8 (19.4) | 15.3 (15.7) | 30.7 (33.4) | 53.1 (71.3) | 15.3 (15.7) |

Rise of new work's p99 wait in ms, the median (and the worst seed):

| | off | 5% | 10% | 20% | 10% of calls | adaptive, inferred | adaptive, stated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| air | 625 (658) | 0 (0) | 0 (96) | 336 (379) | 0 (53) | 102 (137) | 38 (60) |
| air-trips | 369 (404) | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 5 (109) | 20 (30) |
| card | 488 (536) | 0 (0) | 21 (52) | 310 (342) | 0 (6) | 102 (119) | 18 (41) |
| hotel | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 0 (27) | 0 (0) | 0 (0) |
| agency | 636 (665) | 0 (14) | 64 (129) | 295 (518) | 27 (107) | 177 (211) | 83 (181) |
| tenth | 617 (832) | 53 (121) | 177 (334) | 454 (634) | 108 (281) | 167 (239) | 171 (296) |
| noisy | 462 (477) | 0 (0) | 5 (42) | 319 (381) | 0 (28) | 99 (173) | 49 (54) |
| fast | 818 (848) | 136 (150) | 136 (150) | 142 (150) | 143 (150) | 196 (233) | 126 (146) |
| 95-full | 876 (985) | 197 (317) | 610 (680) | 800 (847) | 608 (654) | 327 (367) | 53 (73) |
| half-full | 1998 (2107) | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 113 (166) |
| roomy | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| quiet | 12931 (13162) | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 3645 (4710) | 441 (825) |
| refusing | 85 (195) | 0 (0) | 0 (93) | 89 (210) | 0 (0) | 0 (71) | 0 (73) |
| rate-limited | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| outage | 3896 (4017) | 0 (0) | 0 (0) | 566 (635) | 0 (0) | 22 (130) | 33 (45) |
| slowed | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 0 (0) | 0 (0) |

Checks a claim, refused ones included. In every other scenario it is 1.00.

| | off | 5% | 10% | 20% | 10% of calls | adaptive, inferred | adaptive, stated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| refusing | 3.01 (3.22) | 1.00 (1.00) | 1.00 (1.54) | 2.96 (3.09) | 1.00 (1.11) | 1.04 (1.08) | 1.01 (1.02) |
| rate-limited | 2.61 (2.76) | 1.00 (1.00) | 1.00 (1.00) | 1.56 (1.74) | 1.00 (1.00) | 1.01 (1.04) | 1.01 (1.04) |
| outage | 3.00 (3.00) | 1.15 (1.16) | 1.28 (1.29) | 1.53 (1.54) | 1.22 (1.23) | 1.61 (1.68) | 1.65 (1.67) |

During the outage the provider got 7,154 batches with no control, and about 1,050 with the adaptive limit.

## The choice

The adaptive limit is the default. On the workload's own providers a fixed 10% passes too, and delays
new work less than inference does. But 10% is right only because they are 87% full: it adds 610 ms at 95%,
and takes 44 s at 50%, where the adaptive limit with the same knowledge takes 16 s. No one share passes
both. On the workload's four providers the adaptive limit meets every aim in every seed, told the capacity or not.

Where it loses:

- **Roomy, capacity unknown: 31 s against 10 s.** A roomy provider and a full one look the same until a
  queue forms, so each step up must be one that a full provider could bear.
- **Few calls, capacity unknown: 3.6 s of added wait.** Chores double each round when they are most of the
  load, and the quickest check shows a queue a round or two late.
- **95% full, capacity unknown: 327 ms.** The opening tenth is already twice what is spare.
- **A provider that slows by itself** looks congested, and is spared until the new latency is believed.
- **After an outage** the backlog takes about 100 s, against 74 s for a fixed 10%. I did not find out why.
- **Small providers** have noisy waits of their own. At a tenth of the size the worst seed added 296 ms, with
  the capacity stated.

## Wrong guesses

- **That a new owner can learn the usual latency in the 5 s before the storm.** A crash takes the calls under way
  with it, which are the slow ones, so the mean read 1.89 s for a true 2.00 s in one run. The limiter took the
  difference for a queue and hardly grew: `noisy` took 34 s and `roomy` 40 to 66 s. In other runs it read high,
  and `air` added up to 387 ms. Now each Tracker keeps 30 s of latencies, and the survivors tell the new owner.
- **That bigger steps are safe until a delay shows.** Steps worth 140 ms instead of 80 ms took `roomy` from
  31 s to 27 s, and `air` from 149 ms to 234 ms, with 254 ms in the worst seed. The signal lags by a call's length.
- **That one standard error is enough to discount noise.** At 5 calls/s `quiet` took 113 s, and 357 s in the worst
  seed. With two, and with fast growth allowed again after three clean rounds, it took 46 s.
- **That believing small rises of latency more slowly would cure `95-full`.** Its worst seed went from 510 ms to
  500 ms, and `slowed` from 53 s to 77 s. Dropped.

## When the ledger has faults of its own

On five machines under continuous faults, one provider's limit sat at 5 and 1,000 orphans took 42 s. The guess was
that failovers and pauses were read as a queue at the provider. The model did not bear that out: they cost a second
or two. The run's log did show 30 s without progress on a healthy cluster, from a restart until the next fault, while
two nodes' wall clocks were 1 and 25 hours ahead.

A new leader takes an inherited call's age from the wall clock, so it reported latencies of a day. If the limit was at its
floor, part of that became the usual latency, and a round lasts as long as that. If it came before a storm, it
made the limit useless instead. Now a call that seems older than the horizon, and than 10 s, counts as load but is not timed.

`brisk` has 800 calls/s of 100 to 800 ms, room to spare, and 1,000 orphans. Seeds 101 to 110, capacity not stated:

| | 99% resolved (all, worst seed), s: before | after | Rise in ms (worst seed): before | after |
| --- | --- | --- | --- | --- |
| brisk | 9.4 (10.0) | the same | 0 | 0 |
| brisk, with a crash, pause or stall every 1 to 4 s | 11.2 (15.8) | the same | 0 | 0 |
| brisk, a third of the partitions stalled for 5 s | 10.7 (11.3) | the same | 0 | 0 |
| brisk, two failovers to clocks 25 hours ahead | 19.3 (25.2) | 10.2 (11.3) | 0 | 0 |
| brisk, the same with 8 s | 11.7 (12.8) | 11.0 (12.5) | 0 | 0 |
| air, two failovers to clocks an hour ahead | 24.0 (34.1) | 15.2 (18.7) | 478 (594) | 198 (464) |
| air, with a fault every 1 to 4 s | 16.6 (26.8) | the same | 197 (558) | the same |

On seeds 1 to 6 the older scenarios are unchanged, except for `noisy`, whose rise went from 85 (198) to 112 (200).
I also tried a bound on how much of a rise one round may believe. It changed no figure, and was dropped.
The run on machines has not been repeated.

## When the owner hands over

The conformance scenario "a live worker keeps a slow chore" failed once in CI, with two checks for one claim. No node had
failed. One had started a tenth of a second late, and took its four leaderships back while the check ran. A new owner knew
what was out only from the Trackers, which hear of it up to 250 ms late, and forget it when their own leader changes.

| Option | Verdict |
| --- | --- |
| A new owner holds back every chore that may be out, until workers have had time to name it | It covers crashes too. But a worker need only speak once in a timeout, so each change of owner would stop a storm's queue for 5 s. Not built. |
| Each SDK drops a chore that it already has | Three copies of the logic, and no help with two workers. Not built. |
| The order to campaign carries what is out, and the old owner hands out no more once it is sent | Chosen. It adds no round trip and no wait. |

`TestLiveWorkersKeepTheirChoresWhileLeadershipIsHandedOver` fails on its first seed without either half, and passes 300 with both.
After a crash a chore can still go out twice, which costs one check.

## Smaller decisions

- **One way to recover.** After any failed announcement a Tracker sends all its offers afresh, instead of
  repeating the lost one. The same path serves a new owner. Rereading it turned up a hole: a late copy of a partial
  announcement could make a new owner believe that it had the whole state. A test now covers that.
- **The end of a watch.** Frequent elections call for the wall clock, and jumps of it for the monotonic one. A
  fixed least hold in each term fails one or the other, so the hold is drawn from 30 s to an hour for each claim and term.
- **The cost of watching calls** is 154 ns an effect with no allocation (`-bench Effect`, one Xeon core).

## Rechecks under a wrong clock

A watch's age came from the log's wall-clock time, and I had written off a wrong clock as costing only time. The outside check showed
how much: a leader whose clock was two hours behind voided a claim, its successor skipped the first 13 rechecks, and a late call stood unfound
for the rest of the run. A duplicate could have stood for an hour.

Starting every watch afresh at each election would need no clock, but a rack's loss would then bring a storm of rechecks for a day's voids. Logging each
recheck's number would change the stored format. Instead every replica notes, on its own monotonic clock, when it applied each void of the last
hour or two (b2df170). A replica that has restarted since the void was checkpointed still has only the wall clock.

## What the shipped scheduler gains

These figures come from a model in virtual time that runs the real scheduler, so they depend on no
hardware. In it 1,500 attempts die with calls under way, leases are 5 s, and calls and checks take
2 s. Each is the median of ten seeds: the time until 99% of the claims are resolved, and the rise of
new work's p99 wait at the provider.

| Provider | Control off | Capacity inferred | Capacity stated |
| --- | --- | --- | --- |
| 87% full, 4,140 at once | 11 s, 616 ms | 16 s, 110 ms | 16 s, 47 ms |
| 95% full, 3,790 at once | 12 s, 857 ms | 28 s, 304 ms | 31 s, 64 ms |
| 50% full, 1,000 at once | 13 s, 2,036 ms | 30 s, 0 ms | 16 s, 94 ms |
| 5% full, 10,000 at once | 10 s, 0 ms | 30 s, 0 ms | 11 s, 0 ms |
| 5% full, 200 at once | 26 s, 12,929 ms | 48 s, 2,498 ms | 30 s, 524 ms |

```sh
go test ./internal/server/chores -run '^$' -bench Storm -benchtime 10x
```
