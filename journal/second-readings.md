# Second readings of changed checks

The sections before "Changes in 0.9.0" are about 0.8.0. The reader was a model that wrote none of these changes. A *plant* is a bug that was put in for one run. Those marked * are kept in `test/planted`.

## Looser, and tightened

| Check | What it let through | Now | Fails on |
| --- | --- | --- | --- |
| `sim/office.go` | Any suspension of keys at a switch. It took `doubted` from the answer. | Only a recovery in one of the two logs may suspend a key, and it must at every level. | A planned switch that suspends the keys * |
| Holds, in `sim/history.go` and `model.go` | An attempt that acts before a long hold has come to it. The model runs the same rules, and agreed. | No attempt outlives a change of its task during a hold. A scene has 600 attempts. | That plant *, which passes without the new check |
| `audit/erasure.go`, and `wayfarer`'s unit | The ledger's own word exempted a task, and no span was timeless. | The providers' books say who holds a slot. Nights are timeless in a first round, and past in a second. | A task with a timeless exclusive span that is erased |
| `finds/core/lib/check.py` | CONFLICT once anything of that kind had gone, STALE for a first attempt that was handed what had gone, and a copy of CONFIRMED that lists its claim | The step must have asked to cancel that effect, and only a retry is misled. The copy may change nothing. | Of 709 forged CONFLICTs, 320b17fc caught 631, the loose checker 597 and this one 624. All three catch the same number of STALE, UNMET and KEPT. |
| `backup/recheck_test.go`, deleted | A run's check is stricter, but nothing showed that `--follow` comes to every partition. | `TestARunAndAPatrolReadEveryPartition` | A patrol that stays at one partition. `TestADamagedBackupCreatesNothing` fails on a run that skips one. |
| The mask of `searched` in `sim/model.go` | Any value, since no other check of the simulator judged it | `TestAGrantSaysWhetherASearchCouldVoidIt` | A grant that never says so |
| `sim/clocks.go` | Any row with no provider | It must have an attempt's token too. | Not planted |

## As strict

| Check | Why | Fails on |
| --- | --- | --- |
| `trip_worker.py` | A stop or kill of one thread still stops the process, and now exactly at its point. | A fence that voids calls in flight, in the story `refused_refund` |
| The declines in `retries_test.go` | They add trips, and the old ones keep their dice. Its worker took `declined` for any call, and now only for one that was. No trip has a decline before a rollback. | A retry that is granted its declined call. It misses a decline for *another* call, since its retries never differ. |
| The model of `test/promises`: old attempt ids, and stopped steps | At level 6 it demands one answer. Only a task that began below that may change its rules, once. | A record of 0.7.0 with its level forged to 6, at a `Begin` that passes at level 5 |
| `sales_agency_test.go`, three changes | They mend the agency's own sums. The comparison with the bank is the same. | Refunds that some sales forget, tried before the third change |
| `judgeFirstEntry`, after CI5 | It excuses only an index that a client asked to turn off, and that the standby turned off after the move. | A feed that starts a tick late * |
| `checkHistory` in `closing_test.go` | It had pinned a bug. | VB5, put back |

## Only read

These were not run against a plant.

- **Only wider, or new words and columns:** `listing_test.go`, `crowds_test.go`, `calendar_test.go`, `test_approvals.py`, `doubts.test.ts`, the tests of search and the console, `--allow all`, the store's `SetNeed`, and the fake hosts.
- **Another exact answer, for a fix:** `spelled.txt`, `stopped.txt`, `outside_events.txt`, `failed_parts.txt`, `split_halves.txt`, `card_test.go`, `test_observe_only.py`, `test_money.py`, and MCP's `noQuestionAfterTimeout` and `cancelWithOpenCapture`.
- **`TestAPromotionIsARestore`** waits for a restarted node to listen. That comes after the fault, and no assertion has changed.
- **The same assertions on a narrower case, since the product has changed:** the lost question in `test_after_a_yes.py` has an amount, the rooms of `backup/accounts_test.go` and `standby_test.go` have nights, and only the observer serves the failed call of `observe_only.txt`.
- **`wayfarer` sets `SendsToken`.** Its requests are as before, so no fault run has the marks of PY4.

## Changed by this reader

Another model read and accepted all three.

- [R410's script](bugs/R410-release-at-the-end-passes-for-a-rollback.md).
- The person of `test/promises` [always comes by the fifth check](bugs/VF12-the-outside-check-fails-with-no-fault.md).
- `finds/record/lib/check.py` lets a follow-up pass a pending refund or negative `add`, as the manual does since VC12. Any other pending part still fails it.

## Promises that are back in the manual

| Promise | Test |
| --- | --- |
| A stored revocation outlasts any crash, and silent nodes are named. | `TestARevocationOutlastsACrashOfEveryNode`, `TestANodeThatMissedARevocationLearnsItFromItsPeersFirst` |
| A revoked key changes no key at a node that is cut off. Its waiting calls end. | `TestRevokedKeyMakesNoKeyAtANodeThatIsBehind`, `TestSecuredCluster` |
| Strangers shut no client out. | `TestStrangersWhoWithholdTheirBodiesShutNobodyOut` |
| DNS rebinding, TLS 1.2 and mode 0700 | `TestKeylessCluster`, `TestAClientNeedsTLS12OrLater` (new), `TestAFreshVolumeIsTakenAndMadePrivateAndStaysSmall` |
| A repair deletes no last good copy. | `TestACrashAtEveryStepOfARepair`, `TestLostMarksAreBeyondRepairAndNothingIsDeleted` |
| A backup holds only committed writes. | `TestABackupIsGivenNoWriteThatIsNotCommitted` (new) |
| A backup may be stopped in any way. | `TestAKilledBackupLeavesTheLastOneUsable`. For a power cut there is only `TestNothingIsRemovedUntilTheManifestsNameIsSynced`. |
| `restore` takes no damaged backup and no cluster in use. Nothing is issued again. | `TestADamagedBackupCreatesNothing`, `TestARestoreRefusesAClusterInUse`, `TestARestoredClusterGrantsNothingUntilReleasedAndReusesNothing` |
| Real ages, a bound through a failover, and a close past a provider that cannot cancel | `TestOneWrongClockRepeatsNothingAndHidesNoAge`, `TestFailoversKeepThePartOfABoundThatHasPassed`, `TestACloseGetsPastAProviderWithNoCancel` |
| An ended part frees no slot. Many dependents take many commands. | `amend.txt`, `TestTheLossOfABaseIsSpreadOverManyCommands` |

Both new tests failed on a plant. The old pages on the protocol, providers, SDKs, MCP and frameworks were not compared.

## Changes from 33df3763 to 9986f56d

Another model, which wrote none of them, compared each with its older form. Tests that only gained cases were not read. A *run* had no plant, unless the row names one.

### Weaker

| Check | Verdict | By |
| --- | --- | --- |
| `test/checks/sdks`, against [the old rig](sdk-record.md) | It lost "NotPerformed, but it stands", and missed 20 of 20 forgeries of that. | Run |
| `overtaken` in its `sales.py` | It is new, and loose: but for refunds and seats, UNDONE passes over any real effect. It missed 20 of 20 that name an untouched flight. | Run |
| That rig's node faults | Each old kind comes two or three times, for six. 720 s should make that up. Its new excuses for listings each need a cause in the record. | Reading |
| Lost replies in `call_test.go`, `test_unsent.py` and `doubts.test.ts` | Wider than at 33df3763, but A603's fix took out "the shop said 504", which no longer counts as a call that may have left. | Run in Go, reading of the rest |
| `shares_test.go`, second change | Still exact, and it keeps no less than at 33df3763. But it ends a dearer replacement's rise after a barred call too, so a retry may lose its room as in K901. R605 needed only declines. | Reading, and a run |

With a repair, the first two caught 20 of 20 on both kept records, and had no new complaint. Both are repaired.

### As strict, or new

| Check | Verdict | By |
| --- | --- | --- |
| `sim/restore.go` (SM21) | Clients stop asking a machine that the restore has dropped. No limit or judgement changes. | Reading |
| `wayfarer/firm/protected.go` | Wider: half of the attempts now leave out `SendsToken`. The other dice and the audit are the same. | Reading |
| `storage/known_erasure_test.go` | The same assertion, for the rebuild's own partition. `TestARebuildHoldsUpNoOtherGroupsErasure` has the old case. | Reading |
| `fixture/money_test.go` | The same checks. The erased room now ends on a date, and `tombstone_test.go` has the slot that does not. | Reading |
| `backup/twins_test.go` | The same seed, trips, nodes and assertions, and three more cases. | Reading |
| `TestALargeTaskThatIsDamagedEverywhereNeedsNoOperator` | The same damage, and it demands more. Coverage shows that it reaches `mend/large.go`. | Run |
| The harnesses of `mend_test.go`, `loss_test.go` and `mending_test.go` | They drive the new path, with the same assertions. | Reading |
| `TestACopyOfARunningNodesFolderIsNotWitnessed` | Only the copy is repeated, and only if a file has gone. The assertion runs once. | Reading |
| `TestARandomTurnPassesJustIfItsCallsCanBeMade` | New. Its 20,000 seeds excuse no wrong pass, since N615's six lie above them. It excuses 30 wrong refusals by seed, and a clash within one slot with no cap on the count. N616 is open for both. | Reading, and a run |
| `test/model` | Level 5 is as it was. Level 6 is new, and withheld a request from the call book in 67 of 300 trips. A refused group's copy must leave `GetTask` the same. VF7 is open for both. | Run |
| `token_holds_up_the_loop.py` | The same limit. It now accepts `Unavailable`, if nothing is left behind and a retry goes. | Reading |
| `known_seats_test.go`, deleted, and `outlived_refunds.txt` | The first is now an ordinary test in `tombstone_test.go`. The second has new words. | Reading |

### From a third reader

All five were by reading.

| Check | Verdict |
| --- | --- |
| O607's script | As strict. On the old code it takes the old path. As before, any refusal of the retry passes. |
| `shares_test.go`, first change | As exact, and it demands more: a budget keeps the dearer price too. |
| `second_choices.txt` | Another exact answer, for R516, with counts of calls and cancels added. |
| `late_parts.txt` | Another exact answer: KEPT and `cancel_refused`. It no longer covers CANCEL_UNPROVEN for such a sale, which a refund that shows during the cancel still needs. |
| `TestAViewThatTheLogOutrunsPinsItNoLonger` | Weaker than at 295d862f: it passes without `r.sender.Unpin()`. The new `TestAStalledPullKeepsNoLogPastItsCeiling` fails on that. |

## Changes from 9986f56d to 2712309c

Another model, which wrote none of them, read each and ran none. The other changed tests only gained cases.

| Check | Verdict |
| --- | --- |
| `dropRises` in `test/model` | Still exact, and right for a decline. But `fence` reaches it too, so the model drops the rise when an attempt ends with its token unread. The ledger keeps it then (`followMove`). A trip that gets there would demand the wrong budget. |
| `shares_test.go`, BARRED | As exact, and it demands more: the rise outlasts a barred call again. That repairs the second change above. |
| Lost replies in the three SDKs' tests | Stricter. Each has "the shop said 504" back, and keeps its other errors on both sides. |
| `spend` in `backup/standby_test.go` | The same load, faults, limits and assertions. Days 3 to 6 count as an endless slot, whose task stays whole by design. Real dates get the test its tombstone. |
| `token_holds_up_the_loop.py` | The same freeze and limit. `--price` adds a case, which is now an expected failure. CI does not run the form without it. |
| `promises_test.go` | The same seeds, faults and checker. A failed round now saves its record and ends the test. That does not fix the failure that prompted it. |
| `test/checks/sdks` | Stricter: `not_performed` is back, `overtaken` excuses less, and each has a forgery. `overtaken` still goes by kind, not by effect. |
| The accepted request in `doubts.test.ts` | It demands more: the same reads now go through a private method. |

## Changes after 0cfdaef1

Each reader was a model that did not write the change.

| Check | Verdict |
| --- | --- |
| `TestAUnitThatIsStatedAfterTheCloseLetsATaskGo` (CI11) | The old wait could never end. The new test has the same periods and limit, and two more demands. |
| `test/checks/sdks`, 5efdc3e0 | It allows one more case, as the manual does: a replacement that was granted and then declined, whose old room must be listed as LOST. Each UNDONE now needs its own cause, which is stricter. The reader judged the record again. |
| `test/promises/model.go` (CI9) | Stricter. With doctored reads it refuses a missing, an early and an extra listing, where the old one took the stale read. |
| Parking in `wayfarer` (CI12) | As strict, once a read that is answered FENCED also ends the excuse. That line is the reader's. |
| `second_choices.txt` (C701) | Sound. The old scenario demanded the bug, and the two new ones demand exact receipts. R611 for a total is now tested on the rules only. |
| The other expectations that changed up to 7facc81d | As strict or stricter. `misjudged_turns.txt` excuses seven seeds fewer. |
| `approval_test.go` and `approvals.test.ts`, up to f2ce3521 | They accept a charge of 220 for a refused refund of 80 again, since part of A705's fix was undone. That is listed as open. Go's lost its case of a refund of 400. |
| The TypeScript standby tests (CI13) | Only the choice of ports changed. |
| `TestRenewalsAreBatchedAndNeedNoGoroutines` (CI14) | As strict. A collection ends no live goroutine, and the limits are the same. |

## Changes in 0.9.0

A model that wrote none of them read each change since cec7f548. None changes a limit, a wait, a fault or a seed.
Several change their workload, since level 7 refuses a charge with no purpose, and one that is changed by `amends`. So no fault test amends a charge any more. Bookings are still amended.

### Looser

| Check | What it let through | Now |
| --- | --- | --- |
| `test/planted`, `test/plantedtrips` | The new core refused a planted bug's facts first. "No gate" was caught by the core's own alarm, so the simulator's judge of promise 5 was no longer shown able to fail. | Bugs are planted with the core off (`overlay.WithoutCore`). The four plants in the gate, epochs, finishing and slots fail promises 5, 3, 3 and 2. Two more of the simulator's and two of `plantedtrips` were tried, and caught. |
| `sim/tour_audit.go` | A charge whose last part had failed skipped the demand that a close with a cancel leaves nothing standing. | Its author has put that demand back. |

### As strict

| Check | Verdict |
| --- | --- |
| `wayfarer` and its audit | The plain fleet sends what it did. Whole trips correct a charge by `add`, and price it from its needs. The audit gains a demand, for loops. A step of one call may be DIFFERS only if a plain Begin then says that it has finished. No old workload file changed. |
| The simulator's agents | They throw the same dice, and state loops and rollbacks by their serial numbers. Its audit now accepts PART_FAILED, REFUND_UNCLEAR and CANCEL_UNPROVEN for charges, which only the new refunds and additions reach. Each needs a cause in the vendors' books. That of REFUND_UNCLEAR is wide: any other sale of the tour with a refund. |
| The simulator's other new cases | A cancel of a charge now reaches its additions, as it did its refunds. A payment that came first in its step may be UNFOUNDED. A Begin with a claim may be DIFFERS once somebody has sent its step's Finish, but the judge does not compare the two calls. |
| `test/promises` | The same draws. Stricter, since the model no longer allows level 5's two looser rules. |
| `test/promises`, after LN5 | As strict for bookings. A granted `add` excuses a STALE over the one part that it follows, as an amendment did. A cancel of a payment's earlier token now passes an `add` that raises it, which the protocol promised in 0.8.0 too. The part that an `add` follows is the ledger's word: no judge here demands that it is of the sale that `of` named. The simulator's `judgeFollowUp` does. Its two new tests were run, and no plant. |
| The simulator, after SM1 to SM3 | No dice change. SM1 mends the mock bank, and adds a demand that a follow-up is granted on the sale that it named. SM2 accepts one more listing, only for an exact sum that the manual now states. SM3 accepts a listing only after a second cancel and a second UNDO_FAILED, as money.md says. |
| `test/planted`, `test/plantedtrips` | Each bug is planted with the core off, so the same judges as before must catch it. No seed or limit changed. |
| `test/model` | Level 6 has the same traffic, and is as exact. Level 7 is new, and covers less: it keeps back a claim like one that was refused, and its charges are stated as bookings. [Stated as charges, 35 trips disagreed](model.md#level-7). |
| `test/cluster`, `test/backup`, `test/erasure` | Calls and imports gain a request and a currency. Two sums over erased tasks ask for a partial total (`leftSince`), and demand the same figures. |
| `test/cluster/damage_test.go` (LN3) | The same harm, limits and judges, and one more demand. Its timing differs: tasks that are added one at a time now reach every replica first, so no replica lags then. The failure was not reproduced, so a fault of the nodes is not ruled out. |
| The exhaustive check, which is new | Its judges were widened four times, each after it had complained. With a rival, a priced call may now move to any later place, whether or not the rival changed its needs. That is wider than its reason. The books must still be those of some run with no failure. |
| `test/upgrade`, `.ci/released` | The last release is now 0.8.0. Its load has a patch that states purposes, as the upgrade steps demand. A loaded roll from 0.7.0 is no longer owed or tested. |
| `.ci/released-skips` | Where none were, 92 of the last release's scenarios are skipped at level 7, each under its upgrade step. All but one still run at level 6, in a new pass. So 0.8.0's SDKs are not tested at level 7 on those scenarios with the steps applied. |
| `test/fixture` | It ignores one field that no recorded release has. |
| `test/mcp/load_changes_test.go` | The same kills and limits. It demands two totals for one, and redelivers one more call. A cancel may be asked to confirm, for one stated reason. |
| The Go client's fault tests | The same totals. A second refund would now show, where a second amendment to the same total did not. `aLateGrantIsDeclined` demands more. |
| Python's and TypeScript's crash tests | The same stop points, signals and judges. A charge's changes are keyed additions. |
| `test_unsent.py` | Stricter: no error frees a call that may have gone without its token, where six did. |
| `retries_test.go`, `reruns.py` | Stricter: neither excuses a call that is made again after a cancel. There are eight more seeds. |
| `books_workers_test.go`, `sales_agency_test.go`, `scale_changes_test.go` | The same limits. They price their charges and state their rollbacks, as the ledger now demands. The first fails its own limit with fixed amounts, so it no longer covers those. |
| `test/checks/sdks` | The contested tasks state purpose and currency. The judge is unchanged. |
| `.ci/run` | The known issues and the timed cases moved to `.ci/sweeps`. They decided nothing before, and a missed time now fails that sweep. |

### The cases and the trips

The programs in `test/cases` and `test/trips` were written against 0.8.0 and earlier. They were compared with their originals token by token, after parsing.

The 133 Python cases then ran once at 96ecd543, with every `Invalid` logged, to find any that held only because it was refused.

| Cases | Verdict |
| --- | --- |
| Most | They differ only by the upgrade steps. None holds by a new refusal of a purpose, a request or a name. The file name in two forms holds by the refusal that is its fix. |
| `close_behind_effect_without_cancel`, `loss_runs_down_a_chain` | Each lacked a purpose on its payment, and failed. Both hold with one. |
| `one_disk_stalls`, `temporal_result_loses_aliased_fields` | Each missed a limit of time, with 32 cases at once on three cores. They were not run again. |
| Those that amended a charge | They now use a keyed refund, addition or capture, with the same sums. So they no longer try a retry that works out its new total from what stands. `rest_of_hold_lapses_after_part_capture` lost its comparison with separate intents, and demands that nothing is listed. |
| `second_shop_gets_first_shops_receipt`, `store_credit_is_shared_by_orders` | They state an `input` and an account. Neither is an upgrade step, and both failed on 0.8.0 without it. |
| `test/trips` | The same plans and laws. Refunds have keys. Its check says "exists" of a live sale, so only webhooks now confirm its pending effects. It was read, and not run. |
| `polyglot/` | Only the upgrade steps. They were read, and not run. |
| Left out | Two cases of the MCP proxy with effects that are not sales. Mastra's is copied, and not run. |

## Two judges of the simulator

[RW6](bugs/RW6-the-simulators-judge-counts-a-refund-against-itself.md) changed two judges after seeds had failed. A model that did not write the changes read them.

| Change | Verdict |
| --- | --- |
| A refund that comes to the price, less the refunds before it, need not be listed | The old judge was wrong: it took the refund off twice. The new case accepts one exact amount, at which what is paid equals what stands. |
| A span of any kind but lodging keeps its task | As strict. It excuses a task that stays, and now fails one that is erased. |

## The tests of commits without the leader's disk

| Change | Verdict |
| --- | --- |
| The simulator no longer demands that a leader has synced what is applied | That was the old design, and is still demanded in a move and below level 7. The demand for a synced majority is unchanged. |
| A leader whose sync hangs | Stricter: no write may wait for it. |
| A replica's tests ask in two rounds | Weaker in two that were left with one round, after which nothing is vouched for anyway. They now have two. |

## The one rig

| Change | Verdict |
| --- | --- |
| 916c9377: a handed effect takes its exclusive slot, `allow_partial` before the feed began, a declined replacement is LOST, and the recording of a fenced call | Accepted. A LOST room whose slot was filled again still fails first. |
| The share that a stopped step keeps, and the judge of the gateway's load | Accepted |
| The five scripts of `trips/tour.py` | Accepted. Two now demand refusals. Three state a purpose or a price that 0.9.0 asks for, and do not test the refusal of their old form. |
| `wire` no longer excuses a FOUND sale from the provider's books, and `gateway` demands a cause for each effect | Stricter |
| `sdks` takes a replacement that strayed and was undone as a cause of LOST | Accepted. It is looser by that one case, in which the old judge was wrong. Nothing unlisted or still standing is excused. |
| `test/failures/rig.py` on the fleet | Accepted. Without `fleet=1` nothing changed. A timed step that failed at once passed for a quick one, and now fails its script. |
| `bench/stalls memory` forgives FENCED | Refused, since a fenced claim then counted as taken. It now forgives only a repeated release. |
| The simulator leaves a Begin's `queued_ms` out of its comparison | Accepted. It bounds that new field by the time for which the call was open. |
| The exhaustive check's judge gains a run in which a declined replacement is asked for twice | Weaker. No crash-free run of that program ends with both the room and the mail that says there is none. |

## 0.10.0

Each reader was a model that had not written the change. They read, and ran nothing unless it says so.

| Test or judge | Verdict |
| --- | --- |
| `.ci/released`, `test/upgrade`, `test/fixture`, `test/backup`, `test/planted` | As strict or stricter. The last release is 0.9.0, with no skipped scenario. |
| `test/model`, the exhaustive check's worker, the simulator's mails and agents, the ledger's scenarios | As strict. One `tell` line had become empty, as for a grant, and has gained a `why`. |
| The simulator's audit of LOST | Weaker at first: a planted needless LOST passed 300 seeds. It was tightened twice. |
| The simulator's full disks | Weaker at first, since its seeds had a small backlog. All have the default again, and 100 new seeds have the small one. One of those found YM18. |
| `TestARetryIsHandedBothHalvesOfItsImportedSwap` | Weaker on purpose: O711's case is now UNDONE and listed. |
| The tests of the gateway, the proxy and the Vercel adapter | As strict or stricter |
| XR3's script | It rejected the cure of XR5, after which the node has room again. Its replacement only keeps the disk full, and has the same verdict. |
| XK8's script | It broke, since TypeScript now refuses a generator in `protect`. Its replacement only makes that call inside the run. |
| The gateway's judge | As strict, but any paused try excuses its whole slot from the new complaints. |
| The faults of `test/checks` | Weaker at first, since `long_outage` changed each seed's faults. It is now only on request. |
| `test/checks/sdks` | Weaker at first, since mails counted towards the floors of bookings. They are counted apart. Mails are not judged for zombies. |
| OU1's test in `chores` | Weaker at first, since the new tests demand a pause only when memory is short. The old one is back, as an expected failure. |
| Parked polls | Nearly as strict. The frontend's test sets its own limit, and none asserts the node's. |
| The tests of `memory` and `room`, `fencing.txt`, the client's counts of writes, `provider_outage.py` | As strict or stricter |
| The simulator's audit of LOST, after seed 2872 | The old one was wrong. The new one let pass two bookings that cover the days together, and now does not. |
| `test/promises` demands the listing after a refused cancel | As strict |
| `test/checks/sdks` accepts that listing | Looser at first, by three readings. It has their narrower forms, the last of which nobody has read again. |
| The simulator's late `Fail`, and its slot with no span | As strict. The first does not check that the mail is still listed at the end. |
| The simulator's `keptBeforeBooking` | **Looser than the manual,** for needless listings only. It excuses nearly any payment whose step has booked in another attempt. The reader's narrower form failed five seeds, and was not kept. In one of the two that were read the listing is right, and in the other it may be needless. |
| The simulator's `loopWentPast` | **Looser than the manual,** for needless listings only. It counts items that were asked for and not granted. |
| The exhaustive trips' `safe` and `leavesUnaskedRoomsUnpaid` | As strict on the old menu, by 56,664 runs without the allowance. Nothing bounds how many right runs are listed. |
| The alerts' two scripts and their Prometheus tests, the moved planted bug, and the level that `roll` awaits | As strict or stricter |
| The generator's collector | No limit or load changed. It takes away pauses that had got healthy attempts fenced: 6 were with the old one, and none with the new. |
