# A CI of 20 minutes

A run took 35 to 43 minutes on 32 cores, in three stages. The goal is 20, with no weaker check of the promises. [The limits on load](ci.md) beside tests with clocks still hold.

| Where the time went | Option | Result |
| --- | --- | --- |
| 132 planted bugs, each with a build of its own: 1,288 s beside the simulator | Move them to the sweeps | Rejected. They are what shows that the simulator has not gone blind. |
| | Build once, with every bug behind a switch | Chosen. All take 40 core-minutes. Four bugs that were tried both ways failed the same seed on the same check. |
| The simulator's 33,500 seeds | Run fewer | Rejected. At 0.19 core-seconds each, they take under four minutes. |
| | Make a seed cheaper | The profile is flat: no function has over 3%, and allocation has 17%. |
| Installs, linters and builds, inside the stages with clocks | Do them in the first stage | Chosen. They then use no idle cores, and disturb no cluster. |
| Eight old releases, each built with its profile | Build them without | Chosen. A profile makes the compiler build every library again. |
| Two stages with clocks: 14 and 7 minutes | One, of five chains | 11 minutes, but the cores were 80% busy for the first five. That leaves no room for a slow host. |
| | One, of four chains, with `test/backup` first | Chosen |

A bug is planted by giving its function a second body, so an edit must lie inside a function. One bug added a field, and now keeps that in a map.

My first runner gave each hunt four cores. Most bugs fail one of the first 50 seeds, but two needed about 3,000, and held up the stage for minutes. A hunt now takes every core after 200 seeds.

Three whole runs took 1,200, 1,190 and 1,470 s, with a partly warm Go cache. So the goal is not met reliably. The first stage had 540 to 860 s of that, and the first two runs' simulators stopped early. The cores are still about 75% busy in the first three minutes of the second.

## The second try

A run had grown to 24 minutes: 14 for the first stage, and 10.5 for the second. Each part now prints when it began and its CPU, since nobody knew where the time went.

| First stage, on 32 cores | Core-seconds |
| --- | --: |
| The simulator's 35,200 seeds, at 0.2 to 0.3 s each | About 8,000, estimated |
| `logic` | 2,500 |
| The store under the race detector | 2,400 |
| The exhaustive check | 2,000 |
| The linters | 1,900 |
| Other builds and installs | 2,400 |
| Planted bugs | 1,200 in a run that ended early. One rare bug alone took over 1,600 in another. |

The machine's speed moved by a half within minutes, so variants of the simulator ran at the same moment on the same cores, unless the table says otherwise.

| Option | Result | |
| --- | --- | --- |
| Huge pages for the simulator's heap | 69 core-seconds for 80 | Chosen |
| That, a folder's sync that copies no map, and no copy of a shard's list of replicas | 55 for 61, with the same counts in 300 seeds | Chosen |
| A build with the simulator's own profile | 3% less, for 380 core-seconds of compiling | Rejected |
| `GOEXPERIMENT=sizespecializedmalloc` | 3 to 7% more, in turn | Rejected |
| A smaller heap, to stay in the cache: `GOGC` 400 and 100, for 2,000 | 7% and 23% more | Rejected |
| Two ranges of seeds at once, to fill each other's tails | 32 threads on 3 cores cost 40% more than 3 threads, in turn | Rejected. The short ranges run first, while other parts fill their tails. |
| `GOGC` 400 for the simulator's own tests | 16 for 19 | Chosen |
| `GOGC` 800 under the race detector | 13% less in one test, 11% more in another | Rejected |
| No race detector for the log's sweeps, which have one goroutine | | Rejected. That build also poisons freed buffers. |
| The simulator, the exhaustive check and the planted bugs at a low priority | Not timed alone | Chosen. Builds and long single tests then end early, and the sweeps fill the gaps. |
| One build of the module, for which the other parts wait | Not timed alone | Chosen. With a cold cache, each had compiled it. |
| Nodes with the race detector are built with no profile | One build of every library less | Chosen |

A planted bug's first 100 seeds now take one core, and the seed that fails is not replayed for its trace. The control runs only the seeds that caught a bug, since the simulator's
part runs the others anyway. It still did its work: when a change broke the simulator's judge, the control refused every range whose catches were due to that.
134 of about 150 hunts end within 100 seeds. The rarest bug needs a change of release, so its hunt passes over the two seeds in three that have none. Seed 7,720 then caught it, for 650 core-seconds.
Any change to the code deals the seeds anew, so that hunt may now and then reach its limit of 20,000.

The second stage no longer runs `go vet`, installs a second Python environment, or compiles the made-up next release. Packages with no clock moved to the first.
My first queue used `wait -n`, and let five parts start where four were meant. The cores were 80% busy. Python's part took 736 s, of which pytest had 593, and all others had ended after 523.
So its scenarios and TypeScript's are now parts of their own, pytest has four workers for three, and a part that runs several clusters takes two of eight places.

No whole run has been timed since. The sums above give 12 minutes for the first stage with cold caches, and `tests` needs 9 for the second. So expect about 21 minutes, and 20 only with warm caches.
What stands in the way is CPU that no single function has: the simulator's profile is still flat, and a third of it is the nodes' ticks, which the same seeds must keep.
