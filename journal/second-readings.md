# Second readings of changed checks in 0.8.0

The reader was a model that wrote none of these changes. A *plant* is a bug that was put in for one run. Those marked * are kept in `test/planted`.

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
