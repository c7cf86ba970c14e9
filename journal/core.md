# A small checked core

## The problem

At 0.8.0 the ledger had 30,085 lines, and 166 of its 199 files formed one cycle of calls. Ten places could make a claim COMMITTED. Seven of them relied on a comment that said to call `makeWayFor` just before.
The transcripts made 29 different moves of a claim, and no table listed them. So a fix to a rule about money could break promise 2, and only a test that happened to go there would show it.
A panic in a rule killed each leader in turn (C706).

A model's review of the design tried a check of 40 lines in `record`, which every new fact passes. It saw 1.2 million facts and no double commit, and caught two `makeWayFor` calls that were removed on purpose.
It fired 12 times in `recordPart` (CO3). It also added reads of the store, and so failed `cost_test.go`. The review put a full split of the package at four to six weeks. This is its first part.

## What the core is

`ledger/core` has four kinds of change, each a plain value with a `Check`. The review had proposed a `View` interface. Values need no allocation, and the search can build them from its own model.
The rules use the core's states, overlap and gate through one-line methods, since renaming them would have touched about 100 files.

The table of moves came from a trace of all the ledger's tests and the model, and then from reading each place that moves a claim. Reading added moves that the trace lacked, such as VOID to FOUND and DUPLICATE to CANCELLING.
The table also says who may make a move. Without that, "a report never commits a claim" could not be checked. A table that is too tight refuses sound work, so a provider and a person share most entries.

| My first guess | What the tests showed |
| --- | --- |
| A cancel comes from a live attempt | A charge that goes with its booking is cancelled in the name of an attempt that may have ended. That is the ledger's move. |
| Only its own attempt fails a claim | In observe-only mode, a later call voids an earlier try. That is an import's move. |
| No two committed claims ever overlap | 0.1.0 granted two spellings of one slot, and both calls may still commit. Its tasks are compared as stored. |

`search_test.go` tries every change in every state of two steps, three epochs, three overlapping slots and two claims. That is 428,166 states, in 14 s. Formatting each refusal's words at once took 75 s.
Three claims did not end in 280 s. Each rule is about one claim or a pair.

## No more reads of the store

A grant's check needs the holders of its slot, which the rules have just searched for. So a command remembers the last slot that had none, and the check then searches only memory.
A caller's commit of a claim that follows nothing also searches only memory, since the claim has held its slot from its grant. Any other commit searches the archive.
A task of 20,000 effects still takes 181 reads. A closure in the first version cost two allocations an effect, which `cost_test.go` caught.

## What a node does at a violation

A command records several facts, and the bad one may be the last. By then the task has changed, and leases, the feed, the index and accounts have heard of it.

| Option | Result |
| --- | --- |
| Log it and go on | The promise is broken. |
| Refuse only the bad fact | The earlier facts stay. A base is then AMENDED with no successor. |
| Give up the leadership, and fold the log again | Every request in the entry fails, and again at each retry. |
| An undo log in the fold | Every index would need one, for a path that should never run. |
| Load the task from its summary | The store may show the next summary at any moment. Later saves would then leave stale records. |
| **Cut the history, and fold all of it again** | Chosen. The next save erases the archive and writes it anew. |

`Guard` holds back what listeners would hear until the command has ended. `Apply` itself only panics, so every test that has no guard fails at a violation, and the simulator fails through its probe.
The guard also catches a runtime error in a rule. It lets a corrupt history and a failed store go on up, since peers mend those.

The listing reuses CONTRADICTED, so it needs no new stored bit, and works at level 6. A report is kept as text in the fact that lists its claim.

## Costs

`BenchmarkEffect/leader/new` is a lone booking of five commands, in the ledger alone. These are seven alternating runs on one shared core of a busy machine, so the ranges overlap.

| Build | Median | Range |
| --- | --: | --: |
| No check | 15.7 µs | 14.4 to 17.3 |
| The check | 16.4 µs | 14.5 to 17.8 |
| The check and the guard | 17.5 µs | 16.6 to 19.2 |

A command that fails at its first fact takes nothing back. Otherwise the shard waits for the fold, at each such request. These are single runs, with the store in memory:

| Effects in the task | Wait | Memory until the next save |
| --: | --: | --: |
| 5 | 0.06 ms | |
| 1,000 | 12 ms | |
| 20,000 | 114 ms | 13 MiB |
| 200,000 | 1.5 s | 135 MiB |

The last is long enough for an election. If faults ever meet such tasks, fold from the summary whenever no spill is under way.

## Levels 4 and 5

A script replaced each test of those levels by its value and simplified the result. No transcript of level 6 changed.
Tests that had made old facts on the spot now open tasks that 0.8.0 stored at those levels. One of them then ran at today's level for the first time, and found CO1.

Below level 6 a node refuses all but membership and status. So no command needs a level of its own.
92 of 0.8.0's conformance scenarios get another answer at level 7, nearly all because they leave money unstated. Skipping them would have lost too much, so `.ci/released` also runs them on this build held at level 6.
