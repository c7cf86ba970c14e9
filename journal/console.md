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
doubt. The first version met the 200 ms target, so nothing was tuned: docs/console.md has the figures. A fresh tab takes about
90 ms more than a link, for starting the page and loading its 10 modules. The page for 300 nodes and 1,200 partitions was tested
only with a made-up Status.
