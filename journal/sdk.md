# The Go SDK

All figures are from a shared 32-core Xeon VM with other jobs running, on four of its cores, over
loopback. The benchmarks are in client/bench_test.go. They use instant providers and even traffic, so
they show the SDK's cost and nothing about the ledger under skew.

## Where the rules live

The ten-line example came first, and gave two entry points: `Run` for a step and `Perform` for an
effect. These choices were reasoned, not measured.

- **An unclear call is waited out inside `Perform`.** The caller gets the effect or `ErrNotPerformed`,
  which is all that it can act on. Returning "in doubt" would make every caller write the same loop.
- **Inherited claims are adopted at the first `Inherited`, `Perform` or `Finish`,** not inside `Begin`.
  That way there is an attempt to crash, freeze or release during the wait. The price: an agent that
  thinks first keeps the gate closed until others have waited long enough to adopt for it.
- **Declining a late grant has a race.** A refusal may list a CLAIMED claim of this very attempt whose
  grant is still on its way to a parallel `Perform`. Declining that would void a call about to be sent.
  So a token is either taken or disowned, under one lock, and whoever loses claims again.
- **Resolves of one token run one at a time.** Otherwise the SDK's own provisional adoption could pass
  the caller's cancel in `seq`, and the ledger would refuse the cancel.
- **Claiming an existing effect does not disarm a late cancel,** since a Claim has no `seq`. After an
  abandoned cancel, the SDK adopts explicitly before it returns that effect.
- **Commit and Fail outlast the caller's context by 2 s, on the caller's goroutine.** In the background
  they would be lost when a cancelled process exits. If they still fail the attempt stops renewing,
  because a live attempt would hold its claim CLAIMED for ever.
- **Finishing fences the epoch,** so a renewal can report "fenced" before the commit's own answer
  arrives. That word is ignored while a finishing request is out.

## Stream against unary

One node on 2 cores and the client on 2, three runs each; a step is three writes.

| transport | callers | writes/s | client µs/write | allocations/step |
| --- | --: | --: | --: | --: |
| stream | 2,048 | 101k, 116k, 122k | 9.0 to 10.5 | 58 |
| stream | 64 | 46k, 46k, 52k | 14 to 15 | 58 |
| stream | 1 | 2.5k, 2.5k, 2.7k | 113 to 133 | 61 |
| unary protobuf | 256 | 26k, 27k, 28k | 46 to 54 | 287 |
| unary protobuf | 1 | 1.8k, 2.0k, 2.2k | 182 to 227 | 290 |
| unary JSON | 256 | 20k, 20k, 22k | 61 to 70 | 439 |
| unary JSON | 1 | 1.5k, 1.7k, 1.9k | 200 to 269 | 442 |

The stream is the default and unary stays for proxies. At 2,048 callers the client used about half of its
two cores. The goal of 300,000 operations a second from one process was reached with reads (509k to
525k). With whole steps it was not run, for want of cores for the nodes; at 10 µs a write it needs three
cores in the client.

**Yielding once before each send** lets callers that are about to run join the message. It is no timer: an
idle process sends at once. Three alternating runs, with and without that one line:

| | with | without |
| --- | --: | --: |
| reads/s, 2,048 callers | 508k, 510k, 524k | 298k, 303k, 303k |
| µs/write, 64 callers | 14.8, 16.4, 16.8 | 19.9, 20.2, 20.2 |
| writes/s, 2,048 callers | 96k, 102k, 112k | 98k, 100k, 106k |
| ms/step, 1 caller | 1.24, 1.31, 1.39 | 1.22, 1.25, 1.36 |

A wrong guess: growing the frames under the stream's lock was 7% of a profile, so they were pooled. That
saved about 300 of 4,700 bytes a step, and no CPU that could be told from the noise.

## Telling a dead node from a stalled client

Silence is counted in the watchdog's own ticks, and each tick first goes to the back of the run queue. A
test stops a client process for three times the limit, and saturates another's only CPU. Both simpler
forms were tried against it, as temporary edits:

| watchdog | paused client | saturated client |
| --- | --- | --- |
| counts elapsed time | resent an operation to a healthy node | passed, in one run |
| counts ticks, with no yield | passed | resent twice, in one run of three |
| counts ticks, and yields | passed | passed |

An upload that takes longer than the limit looks like silence too, and would go round the nodes for
ever. An operation that two links have failed under therefore doubles its next link's allowance. Doubling
a node's limit after each false alarm was rejected unbuilt, since it would slow the next real failover.

## Renewals

One goroutine turns a wheel of 20 ms slots. A renewal that fails needs no handling, because its attempt
is already due to be looked at again. 200,000 attempts on 5 s leases cost 0.11 to 0.12 cores and 660 bytes
each, with about 20 goroutines in the process, and three runs lost no lease.

An unconfirmed renewal goes to another node after a tenth of the lease, without waiting for the watchdog.
The guess was that 600 ms leases need this to survive a silent leader. They don't: with 3,000 attempts
none was fenced with it (five runs) or without (three), because the new leader gives every lease a full
term. It stays for the case in which the leader lives and the node in between dies. There, by arithmetic,
150 ms between renewals and 300 ms of silence would leave only 150 ms to spare.

In those runs the slowest read took 397 to 405 ms when the node went silent, and 4 to 23 ms when it was
killed. One silent run showed 5 ms. Probably the node led nothing yet, which may flatter the killed runs too.

## Polling for chores

A worker parks two polls, and one more for each batch in progress up to 256, so in a storm they double
with each round trip. Against a scripted owner, 1,000 batches were in progress 8 to 17 ms after they were
offered (five runs). The extra polls wait only a second and then lapse. Cancelling them instead could lose
a batch on its way, for a whole chore timeout.
