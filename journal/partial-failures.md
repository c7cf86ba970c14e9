# Nodes, zones and workers that fail in part

Each of these was seen on a running cluster or worker.

## A node that sends but hears nothing

With all traffic to its peer port dropped, a node was never replaced. Any envelope counted as a sign of life, and it kept sending pings.

Silence still goes by any envelope, since it drives failover and must cost no extra packets. Repair now goes by answers to pings, and a
neighbour that keeps talking is asked every 2 s. The first patch changed only the neighbour's report. That could not have been enough: the
directory's leader confirms each report by its own view of the node, which also went by silence. Calling such a node silent was the other
option, and was not built, because silence also drops messages and abandons calls.

The extra pings shifted the simulator's random draws, and one scenario's election took 568 ms against a limit of 550. Over 600 seeds the
others all took under 280. The pings were not the cause. A busy node said so every 50 ms, and its followers' campaigns are 50 ms apart, so
when its last word reached only one of them they campaigned at the same moment. It now says so every 20 ms. A scenario that loses the last
word on purpose took 480 to 550 ms before, and stays under 350.

## Five replicas

The planner took any rack with a minority of a group to be as good as an empty one. With three replicas that is right. With five it allowed
pairs, and then two racks hold a majority. It now wants the emptiest rack. `status` warns of pairs only if there are five racks, since
three zones cannot do better.

## The chart's spread

`maxSkew: 1` is measured against the emptiest zone. A lost zone or a tainted machine in a fourth counts as empty, and a pod that is tied to
its volume then fits nowhere.

| Option | Why not, or result |
| --- | --- |
| `nodeTaintsPolicy: Honor` | Not run. It ignores the tainted machine, but a lost zone leaves fewer than `minDomains`, which counts as empty again. |
| Only a preference | Not run. A first install could land in one zone, and a node's rack is recorded for good. |
| A limit of a third of the pods, and a preference within it | Chosen. On Kubernetes 1.34's scheduler, the replaced pod of six was placed in both cases, and with the old chart in neither. |

Four nodes may still land in two zones if the third has no room. `init` warns of that.

## Greenlets

Under gevent's `patch_all()`, four jobs on leases of 1 s were all fenced when one computed for 2.5 s. Leaving threads unpatched did not help:
with `thread=False` the caller failed with `LoopExit`, and with `queue=False` too it hung. A real thread would need the originals of the
sockets, selectors and locks, for each such library. So the SDK refuses, by one test that knows no library: a new thread must have another
native id. That catches eventlet too.

## A rank that starts over

A queue's attempt count starts again when a job is added again, and those tries are fenced. The ledger cannot tell one from a late copy of
an early try, which is what a rank is there to stop. So the rule stands, and the guides say to use the try's time, as the Temporal adapter does.

## One Python process's speed

It was profiled with 64 attempts at once, on a machine too busy for rates to mean anything. The SDK's thread took 72% of the CPU. Of that,
HTTP/2 and Connect took about 40%, and no function of the SDK's own over 2%. Of the time to import, `h2` and `connectrpc` took about 35% and
the protobuf runtime 25%. Nothing plain would give three times the rate. The next gain is the upgraded connection that Go uses, which would
drop both libraries, but would need another path for the `Review` calls and a proxy that passes upgrades.
