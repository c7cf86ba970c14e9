# A model of the rules

## The problem

The property test's witness knows only cluster level 1, and makes no whole-trip operation. The seven rules had only
transcripts, written by those who wrote the rules. The witness had also lost its check of settings: it took the version
from the reply, so a `SetTask` that was acknowledged and dropped passed. It now counts versions itself.

## What was built

`test/model` is a plain record of one task, which scans everything. For each request it predicts the reason or the grant,
most refusals' claims, and what is handed. After each it predicts every claim's state and amount, the loose ends and the budget.
The same traffic goes to a copy that is reloaded with tiny tuning, and to a follower that changes places with the leader
at random. Groups and turns are predicted by really making their calls, on a replay of the record.

Three checks need no prediction: no slot is committed twice; a step that is `done` still has all that it finished with;
`Blocked` agrees with `Apply`. A quarter of the requests are also sent twice, and the copy must change nothing.

CI runs 2,000 trips of 50 requests, in 6 to 11 s on eight busy cores. Each trip has its own mix of moves. A failure shows the
shortest trip of each kind of disagreement, less every move that it can do without. The first disagreements were so common that one trip was always small. Later ones came once in 100,000.

## How independent it is

The first version was written from docs/protocol.md and the design alone. It disagreed in 244 of 8,000 trips of 10
requests, in 26 ways. Settling those and the later ones meant reading most of the rules' code. Where the protocol was silent and the
ledger's answer kept the law, the model was changed to agree. So it shares no code, but on those details it is no second opinion.
They are mostly which of two refusals comes first, and when a `Finish` is STALE over an unfounded charge.

## What it found

`testdata/scenarios/together.txt` has a transcript for each but the last. The file fails if any one of the mended source files is put back.

| the ledger | harm |
| --- | --- |
| booked again for a second copy of a retry's repeat that named a base | a second booking. A review found and mended it at the same time. |
| told a step `done` after another step had amended its effect, if its own cancel had once been refused | "done" of what is not so |
| let a run resume on a view from before its own step changed an effect that it had been handed | acts on an old view |
| let a resumed run pay for an added room, if it knew the first one only by being handed it | the same |
| forgot what a step was handed, at an import into that step | not UNDONE |
| let a `Mark` take the share that is kept for a replacement | the replacement does not fit |
| passed a turn that cancels an effect which is being swapped | half a turn is sent |
| made a step UNDONE for a refused cancel, once the effect was amended without a change | a needless reopening |
| made a finished step UNDONE for its own cancel of a disputed effect | the same |
| called the end of an uncommitted amendment a change to its base, but only on a replica that had not looked before | replicas answered differently |
| logged one more note for each copy of a repeat that has no `if_differs` | a repeat changed the task |

One fix was taken back. A late CONFIRMED that agrees with the record is not remembered, so if it is redelivered after ENDED
the effect is listed as CONTRADICTED. Remembering it hid a later report with another amount for an amended part, which is worse. The
protocol now says what happens.

My first planted bug for rule 4, in which the old effect makes good a failed change, was not caught: the traffic hardly ever
fell back on the old effect and then finished. With that move, 153 trips catch it.

## What it does not predict

- Tombstones, holds, ranks, decisions, `dry`, name folding, a second provider or budget, and the limits.
- `cancel_on_loss`, `stands_alone`, UNDO_FAILED, a person's EXISTS, their KEPT of a settled claim, `covers_amendments` other than true, and amounts in a `Commit` or a report.
- Imports with no step, with needs or a base, pending, or with unknowns.
- A turn's waves and single verdicts, turns with keeps or more than two calls, and turns while a replacement is half done.
- `standing`, `changed_by`, `missing`, `may_pass`, and all wording. The claims of a few refusals are not compared.
- Unknown amounts are predicted, but few trips leave one on a settled claim, so the test does not require that.

## Longer searches

An early run of 30,000 trips had 32 disagreements, and a later one of 20,000 had four. Those four were then judged by the protocol's text, and
the search went on with fresh seeds. Each trip now ends in a close, after the same 50 requests as before. The model's close was written in one
go from the protocol and the close's code, which I had just read, so it is less of a second opinion than the rest.

| fresh trips | disagreed |
| --: | --: |
| 50,000 | 56, in 15 ways; 35 were the model's mistakes about an unknown amount |
| 50,000 | 5 |
| 50,000 | 4, all the model's |
| 50,000 | 1, the model's |
| 50,000, with a person who resolves a FOUND effect | 2 |

In these the ledger was wrong. `together.txt` has a transcript for each.

| the ledger | harm |
| --- | --- |
| told a step `done` after a part of its effect had ended, if its own cancel had once been refused | "done" of what is not so |
| left out of a STALE refusal's view an effect that was granted before the view and committed after it | STALE for ever, or an addition that passed unseen |
| made a finished step UNDONE for a change from before its finish | a needless reopening |
| let any change of flags on a committed claim mend a loss in its slot | a lost effect left the list |
| took a claim's latest fact for the moment at which it became unfounded | a needless STALE. A note now has that moment. |
| did not count an amendment of an ended effect as an addition | an unfounded charge was not listed |
| let a repeat past a stray in its slot, but only in a task with needs | two answers to one request |
| refused two kinds of turn whose calls would have passed | a needless refusal |
| judged the new needs of an adoption of what had gone | the wrong refusal |

The first 20,000 trips had shown neither of the first two, which are the worst. Each round found rarer cases, so there are surely more.

At seed 7041812 the ledger was wrong, and the model with it. A retry could finish without its effect that another step had amended with no change, and was `done` after that was cancelled. It now
inherits the amendment, and `together.txt` has the transcript. At seed 4631 the model was wrong: a rebase may name the effect itself, which is left out.

Later searches found one disagreement in about 1,400 trips, and these were left unsettled for two releases. Each has now been judged by the law: does the
trip end as a crash-free run could, or is it listed? Where both answers kept the law, the one that the protocol states won. A seed names the trip of its day, since the traffic has changed since.

| seed | the ledger was wrong: it | harm |
| --- | --- | --- |
| 5007209 | left unlisted a room whose charge had been cancelled | unpaid and unlisted |
| 6110097 | lost track of a room that a charge needed by token, once it was moved and then rebooked | the same |
| 6123072 | granted a group a second room, beside an inherited amendment that a member differed from | a second booking |
| 6003331, 6216010 | refused the cancel of a payment by an earlier part's token, since only the last part keeps its needs | a needless refusal |
| 5008769, 6112713 | chose between two vacated rooms, or two successors, by the order of an index | none, but no reader could predict it. The oldest is now chosen. |

| seed | the model was wrong: it | why the ledger is right |
| --- | --- | --- |
| 5000042, 5000132, 5004223 | kept a replacement's share of the budget from that very replacement | The money would count twice. |
| 5012957 | unlisted an amendment when its finished step was reopened | It is listed for another step, whose request is still dropped. |
| 5014010 | did not list the room of a step that had lost the race to cancel it | That step can book no other. |
| 5014893, 6026411, 6102643 | took a replaced or a stray charge for the payment of a room | Nothing pays for that room. |
| 5004560 | listed a step of which there were only imports | No such step has run. |
| 6250 | kept a listing while the step that swapped the effect ran again | It returns when that attempt ends. |
| 6100640 | counted a turn as refused with UNDONE, though it was UNRESOLVED | Its caller will ask again. |
| 6024367, 6013281 | listed an amendment that was never made, and a commit that its provider had confirmed | Neither contradicts anything. |
| 6020652, 6026144, 6208734 | named other claims in the same answer | The protocol says which. |

## The property test at level 2

The witness now runs its 60 seeds at both levels. At level 2 it does not predict rules 1 and 2. It requires that each of their refusals has a cause in its
record, and that every other answer is as at level 1, with unowned imports added. That brings ranks, decisions, dry runs, two providers and budgets, and wide spans
to level 2, which the model lacks. It found one fault: an unowned import stayed owed after an agent had run and finished the step `imported` itself.

## Coverage

`go test ./test/model -coverpkg ./internal/server/ledger` covers 77.9% of the ledger's statements. The files of the rules:

| files | covered |
| --- | --- |
| order, vacated, cancel, undone, inherit, repeat, requires, lost, succession, wants, died | 95 to 100% |
| changes, view, mark, turn, group, claim | 89 to 93% |
| needs, resolve, loose, report, unclear, import | 66 to 83% |
| unowned, closing | 35% and 6% |

## Planted bugs

`test/planted/law.go` has a bug for each rule, and one for a dropped `SetTask`. The model must catch each. A first bug for rule 6,
in which a pending receipt that is seen again confirms the effect, was caught only by the transcripts, so the model does not guard that.

They are replacements of exact text, like the simulator's. Named switches in the source were considered, since they survive a
rewrite. But they would put 90 wrong branches in the shipping code, some on its hottest paths, and a replacement that no longer fits fails a test at once.

## Seeds from 7,000,000

`go test ./test/model -first 7000000 -seeds 100000` on the tree that became c3f47caf had 9 disagreements, in 8 ways. The log kept one seed for each way, and all eight now agree. The ninth, a second
trip with the symptom of 7021513, has not been run again. `rare.txt` has a transcript for each of the ledger's mistakes.

| seed | the ledger was wrong: it | harm |
| --- | --- | --- |
| 7087278 | ignored a change to an effect that a step was handed after losing the race to cancel it (OR14) | "done" of what is not so |
| 7080422 | took the second copy of a repeat for a new call (OR15) | a swap is granted |
| 7064766 | made a retry owe a room that it had amended itself (OR16) | a needless DRIFT |
| 7031063 | kept listing a room that was replaced while FOUND, once its lineage had a new one (OR17) | a needless LOST |
| 7053222 | still wanted a charge that was cancelled while FOUND, after another had its slot (OR18) | a needless UNPAID |

The worst showed only as one refusal in place of another, so it was not among those that looked dangerous.

| seed | the model was wrong: it | why the ledger is right |
| --- | --- | --- |
| 7021513 | refused the `Resolve` that cancels an amended fee by its first token | An effect with needs is a charge, and any token of one cancels it. |
| 7035946 | said that a fee with no needs differs from a claim that needs an older seat | One that states no needs is taken to be for every booking before it. |

Seed 7016330 already agreed when it was traced. Its trip has a release after an UNDONE refusal, so the fix of LE5 is the likely cause.

## Seeds from 8,100,000

The next 100,000 trips had 13 disagreements, each of its own kind. Six were the ledger's mistakes, RU1 to RU6 in [bugs/](bugs/).
RU1 had been suspected from reading the code. RU5 showed only as one claim more in a refusal, and hid a step that finished untold.
The six runs after that had 3, 7, 3, 5, 0 and 2. Of those, RU7, RU8, RU10, RU11, RU14 and RU15 were the ledger's, and none moved money.

| seed | the model was wrong: it | why the ledger is right |
| --- | --- | --- |
| 8134181 | let a `Commit` with `finish` pass where a `Finish` would be STALE | The two must get the answers that they would get in turn. |
| 8152761 | made a finished step UNDONE over a seat that it had swapped away | Its result does not rest on that seat. |
| 8178549 | took a person's cancel of a duplicate from the step that had swapped it | The person only completed that step's cancellation. |
| 8171209 | granted a retry's amendment again, since a replacement between had never been committed | A change happens once. |
| 8187250 | took a room for seen, since a refusal had shown it being cancelled | The hotel may refuse, and the caller thinks it gone. |
| 8131443 | judged a turn's cancel without the turn's view | The cancel itself would be STALE. |
| 8145378 | forgot, in its forks, what a refused turn had listed | The model disagreed with itself. |
| 8261142, 8300270 | took a group's repeat of a room that had since moved for a new booking | Each claim of a group is judged as if the others came first. |
| 8325715 | let a repeat in a group account for a room that a strict claim beside it differs from | The group would book beside a room that its caller does not want. |
| 8204209 | handed a repeat past a FOUND amendment | That has changed the room in place. |
| 8362410 | let a step finish by keeping a disputed seat | The seat may have ended. |
| 8379049 | waived a disputed charge, though its seat was rebooked after the dispute | Both keep the law, and the listing is the safer. |
| 8375226, 8392855 | lacked two rules: a turn's old price, and a pending refund that fails after a cancellation | The protocol states both, and each stops wrong money. |
| 8470344 | dropped the doubt about a refund at the second swap of its charge | Only a person can end it. |
| 8572853 | let a step stop counting on its own room after a cancel that the hotel refused | The room stands, so the step must hear of its end. |
| 8556318 | left a DUPLICATE pending, and so took CONFIRMED after ENDED for a copy | Both keep the law, and the listing is the safer. |
| 8589677 | named the last claimed of two effects that an import may be | The law allows either. The model now follows the ledger, which names the last changed. |
| 8775312 | held a retry to a replacement of a charge, though it had cancelled both charges | The retry said that it does without. |
| 8781995 | excused an unseen dispute once its seat had been amended | Only an effect that has ended may be booked again untold. |
| 10076646 | kept a charge unfounded after two failed amendments had taken its room from 20 to 10 and back | The room costs what was charged. A second reader agreed. |
| 11038353 | ignored a person's CANCELLED after a dropped cancellation | The person says that the room has gone. |
| 11068843 | kept a room LOST, though a cancel had first adopted an amendment into its slot | An adoption and a cancel in turn give that answer. |
| 11082794 | let a retry repeat one amendment twice | Each is repeated once. |
| 11090848 | booked a room for a group's repeat, since another member had been handed its amendment | Repeats go first, or the guest has two rooms. |
| 12007449, 12069639 | did not pass a contradiction on to an amendment that was adopted after it | The reports are about the room that the amendment now stands for. Both list it as DISPUTED. |
| 13078791 | let a reopened step book over a room that a later step had swapped away, since it named its own ended room as the base | It did not inherit that room, so the fourth case of "The later request wins" applies. |
| 13091606 | did not count a listing as a change, when it chose which of two effects an import may be | Both refuse the import, and the protocol does not say which is named. As at 8589677, the model follows the ledger, so that the comparison stays exact. |

Seed 3433 was the ledger's ([RU21](bugs/RU21-unpaid-ends-when-a-room-moves.md)). 10076646 was the only disagreement in the 100,000 trips after it. The next two runs had four and two, all the model's. A shorter run found RU22.

The run from 13,000,000 had three. Seed 13007461 is the ledger's ([RU29](bugs/RU29-copy-of-a-confirmation-lists-a-stray.md)): a copy of a pending stray's CONFIRMED lists it as CONTRADICTED once it has ended.
At 13078791, a step that had not been reopened would have got its grant from both. That keeps the law, and the protocol now states the exception.

The run from 14,000,000 had two. At 14056958 the ledger refused a turn whose calls it granted one by one ([RU30](bugs/RU30-turn-is-undone-though-its-calls-pass.md)). A run in which the earlier step comes last ends the same way, so the grant keeps the law.
At 14075267 the model was wrong. A void claim turned up as a stray between two reopenings of its step, and the model left it behind for good. It exists at its provider and holds a slot, so the step's caller must be shown it.

## Why sweeps kept finding more

A listing has a rule, and events that must apply it again. The model works listings out anew after each request, so it finds a missing event. But it makes no stated calls, and seldom the five or six requests that lead to one.
`TestStoredListingsAreThoseThatTheRulesWorkOut` needs no prediction: it makes stated calls in any order, and holds each stored listing to the ledger's own rule. Its first 2,000 seeds found three missing events, one of them
[RU23](bugs/RU23-dropped-room-is-rebooked-unlisted.md), and the next 23,000 one more.

It plays each seed again with two failed cancellations. STEP_DIED and OVERDUE have no rule apart from their events.

## Retries against crash-free runs

The model and the ledger can share a mistake about a retry, since neither knows what a step meant. So a tester ran random steps of two to four calls, with no crash and then with one at each point, and compared the books.
That found [QC3](bugs/QC3-retry-adds-again-after-meeting-its-replacement.md) and [QC5](bugs/QC5-retry-keeps-its-earlier-choice.md), which no sweep had shown.
After those fixes 2,492 of 2,546 retries ended with the same books, and 18 were refused and listed. Of the rest, 28 paid the price of what stands, and 8 were refused and not listed. Those are the open bugs RU32 and RU33.

The model's usual mix seldom reaches these rules. With two steps, and thrice the payments and repeats, 8,000 trips agreed.
Of 40,000 usual trips from seed 20,000,000, one disagreed. At 20032595 a late copy of a `Begin` showed another step's amendment of an effect that the attempt had kept. Both answers are true, and the model now follows the ledger.
The next 60,000 had two. At 20053652 the ledger still had RU28 for a charge that had ended. At 20065848 the model undid a finished step over a late amendment of a seat whose end that step had been told of.
The 100,000 from 30,000,000 had one, the model's. At 30081333 a refund failed while its charge was being swapped. The new charge may leave out money that never came back, so it must be listed.
Those from 40,000,000 had one too. At 40044017 the model handed a retry a cancelled move after it had repeated the replacement, which is "done" of what is not so. With `GOGC=800`, that sweep took three minutes on four cores.
So did those from 41,000,000. At 41004579 both refused an import, and named other effects, as at 13091606.
And those from 42,000,000. At 42008910 a failed amendment took a room back from 10 to 20, and the model unlisted its charge of 10 when a second amendment kept that total.
The 100,000 from 43,000,000 all agreed. At about one disagreement in 100,000, a clean run is partly luck.

## Level 6

Each seed now runs at levels 5 and 6. A model that wrote none of the ledger added late copies, stuck retries, earlier listings and a dearer replacement's share. It read those rules' code, so they are no second opinion.

At first 82 of 2,000 trips disagreed. The ledger was wrong in these:

| Seed | The ledger |
| --- | --- |
| 889 | did not list a reopened step that was refused over its own room, and gave up |
| 684 | listed a sound effect for a turn's cancel that was only checked |
| 300 | did not list a stopped step when a person cancelled its FOUND effect |
| 366 | logs a second refusal for the copy of a refused group. That stays, and the test excuses it if the task reads the same. |

The model has no call book, so a retry's claim that one may answer is not sent at level 6. `retries_test.go` compares such retries with crash-free runs.
Seed 14896 was [RW2](bugs/RW2-a-replacement-is-refused-over-its-own-cancellation.md).
Of 10,000 fresh trips from seed 50,000, seven disagreed at level 6. None of those is traced.

## Level 7

Each seed now runs at levels 6 and 7. With the new call book, 16 of 2,000 trips disagreed at level 7, and in each the model had the old rule. It learned that a `Finish` which is DRIFT lists a step that gives up, and that a call with another request or other needs is no repriced repeat.
It also keeps back a claim like one that an earlier attempt was refused. At level 7 its traffic states each call as a booking, which is what the ledger had taken them for. With its charges stated as charges, 35 trips disagreed over a rule that it lacks: a new charge that drops a need is listed.
