# Metrics and the console

## Counting on a deterministic loop

The loop may not read a clock, and is meant to carry 200,000 operations a second. Prometheus's counters and
histograms use atomics and a lookup by label, and would have put the library into the simulated core. I did not
build or measure that. The loop instead has arrays indexed by method and outcome, and a histogram whose bucket is
a bit length. Latency is the difference between the times of two passes, which the host supplies anyway.

That costs 6.0 to 6.5 ns an operation (five runs), or about 0.1% of the loop at 200,000 a second. In a 15 s profile of
a node at 15,000 effects/s, scraped every second, none of the loop's 411 samples fell in the counting or the copying.
The run's audit was clean. I did not compare throughput before and after: the machine was too busy to show 0.1%.

The price is that `operation_seconds` leaves out the time in the socket and the inbox.

`/readyz` needs no key and goes through the loop, so a stranger could have kept the loop busy. A cache would have
given stale answers. Callers instead share the next sample, and samples are 20 ms apart.

## Who may scrape

| option | why not |
| --- | --- |
| No key, or a second port | Providers' and namespaces' names would be public, or there would be one more port to secure. |
| An operator of `*` | The key that can do anything would sit in Prometheus's files. |
| A new role | It changes the keys' format and the order of roles, for one endpoint. |
| Any key (chosen) | Totals are visible to every tenant, as live attempts and log indexes already are in Status. |

Providers that a key may not see are summed without a name, so one reader's key still drives every alert.

## A leader's gauges have gaps

A test read `oldest_claim_seconds` once, and got 0 with a claim in doubt. The logs showed leaderships being handed back
at that moment, and a claim is counted at no node between two leaders. The test now polls for that gauge as for the
others. The same gap would have resolved and refired the alerts on duplicates and parked claims, so those look back
two minutes.

## The timeline's columns

A column for each attempt is too wide for a five-step trip. Reusing any free column puts a retry under the attempt that it
follows, not beside it. So a step holds a column for each of its attempts while it lasts. Past four they share columns,
and each event is labelled; with 30 attempts at once that is readable but says little, so a name filters to its step.

The screenshots showed what the assertions had not. "Lost its lease" stood twice in a row, once for the claim and once for
the attempt. A refused commit had a green COMMITTED right under it, which read as success. And with every partition
down, the queue said "0 claims waiting" above its warning.

## Speed

`wayfarer` stored 1,051,347 tasks at 6,000 effects/s, with a clean audit. I restarted the nodes and left 10,000 claims in
doubt. The first version met the 200 ms target, so nothing was tuned: [earlier-figures.md](earlier-figures.md#clients-and-the-console) has the figures. A fresh tab takes about
90 ms more than a link, for starting the page and loading its 10 modules. The page for 300 nodes and 1,200 partitions was tested
only with a made-up Status.

## Saying only what is so

A receipt of `482913` reached a retry as a number. Storing all text as a JSON string would have mended Python and TypeScript, and given Go's tools and the
proxy quotes that nobody typed. Text that is not JSON already reads as text everywhere, so only a bare number, `true`, `false` or `null` has two readings, and only then does the dialog ask.

A fence succeeds even if the attempt has ended, and a finding that comes late is ignored. Both dialogs therefore read the history before they report. The settling dialog
compared only its last send with it, and blamed "someone else" for the one before. It now remembers every send that was not confirmed.

Pages with buttons never refreshed, so that no button would move under the pointer. A queue then said "1 claim waiting" for good. They now hold still only while a dialog is open, or
for 5 s after the last use of the pointer or the keys. Holding still while the pointer is over a row would not do: a pointer can be left there.

## Finding a task without an index

Support needs a trip from a token, or from a part of its name. A token already leads to a few keys, so `FindClaim` only opened an existing search to readers.
It had to learn to ask both partitions when a token's route spans a boundary, as reports do. Names were harder: the store orders tasks by hash.

| option | result |
| --- | --- |
| An index by name | Not built. It is a second key for every task, on the path whose cost matters most. |
| Only the tasks in leaders' memory | Built first, and dropped before it landed. It reads no store, but a node keeps 48 MiB of idle tasks, so last week's trip is not there. |
| Going through the keys in pages (chosen) | Costs a write nothing, and finds everything. Its time grows with the tasks that a node leads. |

A cursor for each of 1,200 partitions would be too long. All partitions instead go through their ranges of hashes side by side, and the cursor is one offset into them.

With 20,251,823 one-step tasks on three nodes (`GOMAXPROCS=2`, data in memory, a load average near 40 on 20 shared cores), a whole search took 5.6, 4.4 and 4.2 s, and five tokens 24 to 28 ms each. At
5,000 effects/s a search did not finish in 8 s, and the effects' p99 went from 28 to 51 ms and from 41 to 61 ms in two pairs of runs. So a rare part of a name is slow on a few
large nodes, and an index would be the cure. A search during which a node was killed listed each of its 4,095 tasks once. Three nodes with 1,200 partitions answered a page in 0.17 s.
Nothing was run on 300 nodes, or from a cold disk.

## Another namespace

An operator of `*` chooses one with `Bearer KEY@NAMESPACE`. A header of its own was the first idea, but a node of the last release would ignore it during an upgrade, and close the task
of that name in `default`. It refuses the longer key.

## Settling many

One `Settle` can carry many findings, but it answers with only the first error, and a finding that comes late is ignored without one. So each claim is sent and confirmed by itself, with the code of the
single dialog. That is three calls a claim. In Chromium, 500 claims were cleared in 17 to 21 s, by a CSV of 150 and two rounds of "all that match". One round of 500 took 10 s beside a saturating load,
and 10 s when a node was killed in the middle, with all 500 settled.

To keep or cancel a FOUND claim I first meant to begin an attempt for the person, which needs no new rule. But a real retry could adopt the effect between the look and the cancel. It became a manual finding.

Of 61 ways of saving a list, none was misread. Amounts with separators, units or decimals are refused by row, since `33.900` has two readings. A row of totals is listed as an unknown token.

## Dead nodes

A page that keeps still under a dialog cannot also show that nodes have died. The line at the foot has its own timer and moves no button. Two killed nodes showed after 1.3 s.

## Totals from entries

Up to 0.6.0 the page worked its totals out from the history, with rules of its own for amendments, write-offs and fees. With holds that would have shown 500 as spent for a capture of 300.
Paid, held and refunded are now sums of the ledger's entries. Only "in doubt", which has no entry yet, still comes from the claims.

The change found a fault in the entries at once: a late amendment that was written off had none, and the old totals had counted it.

The first screenshot showed a mistake that no test had. A sale whose refund of 100 had failed was listed as "refund of 20", since its claim is its last call. A final claim now shows its sale's totals.

A tester (a model) played on-call, support and finance on 0.6.0, and found ten faults: TS1 to TS5 in [bugs](bugs). Two jobs still cannot be done. Support cannot find a trip from a
hotel's confirmation number, and finance cannot add up one provider over many tasks. Both need an index across tasks.
