# RD1: a starved leader holds callers up in a surge

Status: fixed.

`stop-starved` has 100,000 callers with leases of 2 s. One node runs a tenth of the time, and is stopped after 5 s. These runs shared 8 busy cores with their load.

Two of eight runs fenced healthy attempts: 678, and 2. The stop was not the cause. The expiries began 2 s after the leaders had last seen a backlog, just as leases
ceased to be allowed to overrun, and the next wave of the surge came half a second later. Callers that are shed return up to 5 s later, so that allowance now lasts 6 s.

Two of five later runs still fenced some, 17 and 567. In the second the load's own process had stalled: it did a fifth of the usual work, while bystanders waited 40 ms.

After the stop, bystanders waited at most 340 ms. Before it they waited 0.3 to 2.2 s, mostly in the first two seconds, while the starved node still led.
A node that says it is busy is waited for 1.5 s, and one that is only slow hands over after 3 s or more.

On a quiet 32-core machine, where the load had cores to spare, three runs fenced none of 869,347 attempts. Bystanders waited up to 1.5, 3.9 and 2.3 s before the stop, and at most 209 ms after it.
So the waits are the ledger's. The remaining fences may be those of a starved client, but that is not proven.

A node now hands over at its control loop's second stall in a row (`balance/starved.go`). The worst wait fell from 2.1 s to 1.1 in two runs on 12 busy cores, and all of it lies in the first second.
A first version held back while a peer wanted no leaderships. In a surge every follower is a little behind and says so, and the hand-over came most of a second later.
What is left is the calls that clients had already sent to the starved node. It must read and forward those at a tenth of its speed, since its keep-alives hold the clients there.
Ending its streams too gave 0.3, 1.7 and 0.8 s, and the first of those runs fenced 18 attempts. That was too uneven to keep, and its code was lost.

Leaders now also spare leases while another node is starved ([VC6](VC6-a-late-answer-to-begin-fences-its-attempt.md)). Five runs on three cores then fenced none of 656,585 attempts, and bystanders waited at most 444 ms.
The earlier build was not run on those cores, where the load is weaker. Nothing was done for the waits, so they may still show on a larger machine.

[One judge](../sick-nodes.md) has since replaced `starved.go`, and a starved node now ends its streams. In three runs on a quiet machine of 32 cores, bystanders waited at most 123, 301 and 214 ms, so the waits are cured.
The second run fenced 4 of 232,994 attempts, and the others none.

**The cause of the fences** was in the SDKs. A build that logged each expiry ran the case 36 times. One run fenced 5 attempts, but 25 let leases run out, up to 3,810 in a run.
The Begins of the five were sent in the surge's first moment, and ended 9.8 s later. The starved node had ended their stream after the grant, and each copy went to the back of its process's backlog of 100,000 jobs.
An attempt that is lost in this way is begun again unseen, which hid nearly all of them. The five came back in the last 250 ms of their deadline, with no patience left for that.

**Fix.** In all three SDKs, a Begin whose answer was lost no longer waits behind the backlog, and a lost attempt is begun again whatever patience is left. In 18 runs on the same kind of machine, no lease ran out.
A bystander's worst wait was 115 to 501 ms, against 136 to 661 before. The case allows 500, so it missed that once, and three times before.

**Tests.** `TestABeginWhoseAnswerWasLostDoesNotWaitBehindItsProcessesBacklog`, its likes for the other SDKs' turnstiles, and the second scenario of `late_begin.txt`. `go run ./bench/stalls stop-starved` is the whole case.
