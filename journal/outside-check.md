# The outside check of 0.9.0

Models that wrote none of the product did this work. [The rig's README](../test/checks/README.md) says how to run it.

## What is promised, and what judges it

| Promise | Where | Judged by |
| --- | --- | --- |
| An acknowledged write survives a minority's crash, and a power cut of all nodes. | The brief, promise 1 | Every load reads its tasks back after a last power cut. |
| A refusal is final. | Promise 1 | `wire`, `contest`, `gateway` |
| A slot holds one effect, also at the provider, and calls carry the token. | The brief, promise 2 | The providers' books, in every load |
| A superseded epoch never commits, and a step is done only after its claims in doubt. | The brief, promise 3 | `sdks`, `wire`, `contest` |
| Reads are linearizable, in commit order. | The brief, promise 4 | `sdks`, `wire`, `contest` |
| Nothing is answered without a majority, or guessed. | The brief, promise 5 | `sdks` |
| Work goes on once the faults end. | Promise 5 | Every replica takes part within 90 s, and every step of `sdks` ends. |
| A trip ends right or is listed, and the entries add up. | The law | `sdks`, `wire`, `trips` |
| A turn's calls go in waves. Shared limits hold. The feed and spending have each entry. | Turns, accounts, the feed, search | `wire`, `trips` |
| One empty or old disk loses nothing, and brings no hold. It does not vote before it is shown current. | Recovery | `wipe`, `old_folder`, `false_majority`, `hidden_write`, `outrun_old_disk` |
| With `--witness`, a majority serves after a power cut or a reboot. | Recovery | `outrun_power`, `power_beside_a_dead_node` |
| No node exits on a full disk, and one can restart there. | Recovery | `full_one`, `full_all` |
| A gateway's outcome is true, and any request may be repeated at any gateway. | The gateway | `gateway`, over REST and MCP |
| A relay's failure makes no answer wrong. | The relay | `sdks` and `gateway`, with `--relays` |
| A roll from 0.8.0 and a switch lose nothing. A backup has all that was acknowledged before its time. | Upgrading, the standby, backups | `roll` |

## The record of 0a50e7a5

**These runs lack later fixes. Their repeat on 56b1756f was not clean:** see [OC5](bugs/OC5-complaints-of-the-last-record.md). The second form of LE10's fix is in neither.
The runs went five at a time on ten cores, in 748 s. Each had three nodes with one shard on ext4, unless its row says otherwise. There are 38 kinds of fault, and three more for members in `wire`.

| `test/checks/run` | Faults, kinds | Size | Complaints |
| --- | --- | --- | --- |
| `sdks --seed 21 --seconds 480` | 49, 38. Workers were killed 112 times and paused 235. | 4,531 tasks, 27,368 commits, 40,456 reads, 2,487 claims in doubt, 150 zombies' commits | None |
| `sdks --seed 22 --seconds 480 --relays 2 --witness --shards 2` | 57, 38, and 86 of relays | 4,567 tasks, 28,096 commits, 43,215 reads, 2,577 claims in doubt, 124 zombies' commits | One, the judge's own |
| `gateway --seed 23 --seconds 400` | 45, 38, and 65 of gateways | 4,963 effects, 648 of them over MCP | None |
| `gateway --seed 24 --seconds 160 --relays 2 --witness --shards 2` | 18, 16, with 30 of gateways and 29 of relays | 2,087 effects | None |
| `wire --seed 25 --seconds 380 --fs xfs` | 39, 36 | 239,832 requests | None |
| `wire --seed 12 --seconds 200 --racks abcde --replicas 5` | 18, 16 | 117,601 requests | None |
| `contest --seed 27 --seconds 150 --witness` | 22, 20 | 42,951 events | None |
| `trips --seed 28 --seconds 130` | 17, 17 | 5,716 answers | None |
| `roll --seed 26 --seconds 150` | 4, 4 | 904 trips of the Python SDKs, beside 0.8.0's wayfarer | None |

Go, TypeScript, blocking Python and asyncio each got at least 5,600 grants in both runs of `sdks`. Every forgery that fitted a task was caught. Every node leads some partitions and follows others, so a power cut hits both roles.

**The one complaint.** A replacement broke its provider's late-call bound, and landed after its caller was told that it had not. The ledger cancelled that stray, and listed the old room as LOST, as the manual says.
The judge had excused only a replacement that never acted. It was changed after this run to excuse that one case too, which a second reader accepted. The same record was judged again, with no complaint.

### Upgrades

`roll` followed the upgrade steps on a secured cluster of 0.8.0 with a standby and a running backup. The changelog names format 3, level 7 and the steps. It had left the standby out, and now has it.
`.ci/released rules folders` ran here once, before the last fixes. All passed but one test, whose node crashed with OC3. This check did not run it again after that fix.

### What the runs before it found

| Bug | Found by | |
| --- | --- | --- |
| [OC1](bugs/OC1-a-listing-counts-a-task-twice.md) | `wire`, with a listing that spanned a power cut | Spending counted a task twice. |
| [OC2](bugs/OC2-a-late-copy-of-a-turns-call-is-granted.md) | `wire`, twice in 807 tasks | The late copy of a turn's call was granted after a cancel. |
| [OC3](bugs/OC3-close-frees-a-memtable-under-a-commit.md) | `.ci/released folders` | A damaged store was closed under a commit, which wrote to freed memory. |
| OC4, in OC2's file | `wire`, once in 559 tasks | As OC2, after a release. |

All four are fixed in 0a50e7a5. Each showed in only one run, so the clean runs above say little about their fixes. Those have tests of their own.

### The log's asynchronous writes

A reading of `aio`, `quickLog` and the log's writer found no way to acknowledge a write before it is durable. Each write has `RWF_DSYNC`, and an error or a short count ends the node before the witness or the loop hears of it.
Under `failing_drives`, nodes stopped 21 times with that write's error in one run of `contest`, and nothing was lost. No run caused a short write.
By the code, such a write that finds no room ends its node in place of waiting. That needs a log whose blocks are shared, as after a reflink copy on XFS, and was not tried.

### Not covered

- Adapters, turns through an SDK, approvals, wrong clocks, damaged files, a forced promotion, and reconciling after a restore.
- The times in the recovery page, which node is called sick, and which work a full disk refuses.
- Real drives, arm64, several machines, and loads near the peak. A power cut drops few sectors here: 0 to 338 in a run.
- In `roll`, faults of the standby, and 0.8.0's TypeScript SDK. With five replicas, two disks that are lost at once.
- Over MCP, cancels and money. No header reaches the server, so an effect is tied to its request's words, and not to one request.

## Why there is one rig

Three rigs recorded real clusters: the SDKs', the core tester's and the record tester's. Each had its own nodes and faults, and two no longer ran on the present rules.
`test/promises` had no faults of its own. None had a lasting witness, or a disk that fills under a running node.

None could test the log's syncs either. Their power cut shut ext4 down without its journal, but the log's writes are direct, and had already reached the loop device.

### Options

| For a power cut | Result |
| --- | --- |
| Shut ext4 down, as before | It keeps every direct write. |
| A device-mapper target that drops writes | The test machine has no `/dev/mapper`. |
| A loop device on a second ext4, which is shut down | Not built. It would drop all unflushed writes and never a part, and could not slow a flush. |
| A drive in memory, served by FUSE under the loop device | Chosen. It has about 280 lines. A synced write takes 0.27 ms. It can also hang, lie, and go back block for block. |

| For the rigs | Result |
| --- | --- |
| One load with one judge | Not built. The judges need different records: one thread's reads to predict an answer, and racing agents to test an order. |
| All loads on one cluster | Not built. `wire` judges the whole feed, and has no TLS. |
| One cluster, one set of faults and one command, with a folder for each load | Chosen. No judge lost a rule. |

`test/finds` went from 38,600 lines to about 6,000, apart from 5,000 that moved into the rig. A script went if its bug's file names a test that exists.
Five more went, since 0.9.0 refuses on purpose what they do: those of A403, A604, A715, R404 and W207. So did the load generators that only one tester had used, which include those for standbys and damaged stores.

## Earlier runs

Each began with three nodes, on two to five cores. `wire` had two shards unless its row says otherwise. "All" is the 34 kinds of fault, each at least once.

| Commit | Load, seed | Witness | Faults | Size | Complaints |
| --- | --- | --- | --- | --- | --- |
| 7c35ee61 | `sdks` 1 | Yes | All, but the cuts had no effect | 20,286 commits | The rig's own; see below |
| 7c35ee61 | `sdks` 2 | No | All | 18,238 commits, 29,646 reads | None |
| 7c35ee61, then 1a6145c5 | `sdks` 3 | Yes | Nearly all | 17,173 commits, 27,320 reads | None |
| 7c35ee61 | `wire` 2 | No | 19 of power, old disks and full disks | 175,871 requests | None |
| 7c35ee61 | `wire` 3 | Yes | 5 full disks | 72,781 requests | TE5, which needs no fault |
| 7c35ee61 | `trips` 3 | Yes | 23 | | Five scripts that followed 0.8.0 |
| 1a6145c5 | `contest` 4 | Yes | 200 s of power, old disks and full disks | 74,778 events | None |
| 3c5e1a5c | `wire` 7 | Yes | 14 of the same | 105,909 requests | None |
| 3c5e1a5c | `wire` 8 | No | 16 of the same | 121,384 requests | None |
| 1a6145c5 | `gateway` 1 | No | 11, and 18 of gateways | 1,127 effects | One, the rig's own |
| 29583d43 | `wire` 9 | No | 30 of all kinds, with members | 236,774 requests | [TE9](bugs/TE9-the-history-omits-a-duplicates-new-total.md), which needs no fault |
| 71aa0158 | `wire` 10, one shard | No | 14 of power, old disks and full disks | 77,770 requests | None |
| 71aa0158 | `gateway` 3 | Yes | 17, and 30 of gateways | 2,629 effects | Five, the judge's own |
| 71aa0158 | `sdks` 4, one shard | No | 15 | | Not judged. The rig had not built a new file of the TypeScript SDK, so those workers could not start. |
| 6032c8bf | `sdks` 4, one shard, half the contested tasks | No | 12 | 6,265 commits, 12,847 reads | None |

None of these lost an acknowledged write, answered without a majority, or brought a hold. The warning after a restart on a full disk is [a false alarm](bugs/TE6-a-restart-warns-of-entries-that-it-never-lost.md).

## That it can fail

| Harm | Result |
| --- | --- |
| Forged records | `sdks`, `wire` and `gateway` caught every forgery that fitted a task. `trips` caught 34 of 35. |
| A leader that counts its own unsynced copy | `wire` had 80 complaints after five `outrun_power`. |
| A log that skips its sync | The nodes never became whole after the third power cut. |
| Drives that lie | The cluster was held after the second cut. |
| Links that the rig had failed to cut | 1,325 requests were "answered without a majority". |
| An asynchronous write without its sync flag | With one shard, the first power cut left partitions held or down. |
| An asynchronous write whose error is ignored | `wire` missed it in ten `failing_drives`. With all drives failing alike, `contest` and `trips` each broke down with no verdict, and nodes logged lost entries. No judge named it. |

## Wrong guesses

- The first `outrun_power` missed the leader that counts its own copy, in six tries. Both followers had each entry anyway. The fault now also holds the link to one of them.
- That write without its sync flag went unnoticed at first. `wire` ran two shards, and the kernel makes the log's writes only for a node with one. So the runs at 3c5e1a5c did not cover that path, and one shard is now the default.
- The judges knew older rules. A stopped step keeps the share of a charge whose needs have gone. An exclusive call takes the slot of a plain effect that it is handed, spending needs `allow_partial` once tasks are erased, and a payment states its purpose.
- A room was LOST after its replacement was declined, and its step booked other nights. The judge took that booking for the successor. The manual lists such a room.
- Three calls "never returned". A fence had cancelled the asyncio worker while it recorded their ends.
- The gateway's last round could put a mail in doubt after the list of waiting claims was read. The API now stops failing before that round.
- A reworded request is refused over an assumed call with no record of what stands, since there is none. The judge had demanded one.
- A forged second charge passed in `wire`, since a FOUND sale was excused from the provider's books. It has its entry, and is now compared.
- `wire` had 428 complaints when its load was older than the nodes, and could not parse a new field. Build both from one commit.

## The last rule fixes

These were tried on real nodes, through the Python SDK or the raw API. The TypeScript and Go forms of TD1, TD4 and TD5 were not.

| Fix | Tried | Result |
| --- | --- | --- |
| TD15, TD16 | 9,000 random programs of 3 to 8 calls, which catch refusals and branch on them, with one or two crashes | Two made other calls, unlisted: TE1 and TE2. After their fix, none of 4,000 did. |
| TD1 | 31 second deliveries that differ in one term | It holds. One that only adds or drops all its needs, or names another budget, is handed the equal charge. |
| TD4 | 36 loops | TE3: repeating the first call made the refused one good. |
| TD5 | 9 runs of Pydantic AI, also through a plain tool and a task | It holds. |
| TD14 | 7 wrappers | It holds. A wrapper without `functools.wraps` cannot be told from a plain activity, so it needs `step_input`, as the manual says. |
| TD17 | Late copies after a cancel, also across a restart | It holds. After the provider's own report of an end, the copy is granted, and the step's Finish is refused. |
| TD18 | Two more failed cancellations after the backup | Safe. `--apply` leaves both lines to a person, and the hold stays. |
| MO7 | 300 names, through a roll from 0.8.0 | It holds from 2 s after the level rises. 32 of 100 twins got in before that, which is its stated limit. |
| RW2, RW3 | Each place of a crash; two processes | They hold, within RW3's limit. |
| RW5 | Two statements with one file name | TE4: the second wiped the first's count. |
| PROVIDER_DOWN | 10 programs that catch it, and are retried after the outage | A fallback in the same slot holds. One of another kind, such as a train for a flight, ends with both, and is listed as STEP_DIED. |

The fixes of TE1 to TE5, TE7 and TE8 were tried again, and hold. RW4 and RW6 were not tried. The first needs a step of level 6, and the second is a judge of the simulator.

## The new features

**The gateway.** From its page alone, a file for a library's API passed `--check` and worked at the first try, in about three minutes of a model's time.
A cancel could not read its task from its own path. A route with no check waited 20 s for one, and `claims` advised starting a worker. The page explained a cancel's templates only at its end. Its author has changed all four, which was not tried again.

**Plain effects.** Of 36 cases from their page, in Python, two were wrong and unlisted. A finished step of one call answered the refund of another outside sale (TE7), and one sale could be imported under two subjects (TE8).
Two are safe. A replacement of an assumed mail waits until somebody serves its provider. A first refund with too low a price is refused, but imports that price.

**Backups to a bucket.** `backup --follow --keep` wrote to MinIO in three runs of about a minute. It was killed, paused until a second took over, and raced by another, while MinIO and nodes were killed too.
Each of 14 checks beside it passed. Nine restores, of the last state and of earlier ones, had every write that was acknowledged before their time.
