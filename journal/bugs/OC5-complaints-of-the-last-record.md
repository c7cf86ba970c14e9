# OC5: the last outside record has complaints that are not settled

Status: settled, as far as can be without their records.

A model tester staged each row anew. The late call fits a worker that the rig froze past the bound. The step that could not finish is [XC1](XC1-a-repeated-refund-differs-for-ever.md), and PARTIAL is probably [XC2](XC2-a-pause-passes-for-a-clock-set-back.md). The FOUND booking is no fault, and the fourth and sixth rows are gaps of the judges.

The nine runs of [the outside check](../outside-check.md) were repeated on 56b1756f, beside other tests. Five were clean.

| Run | Complaint | A first reading |
| --- | --- | --- |
| `sdks --seed 22 --seconds 480 --relays 2 --witness --shards 2` | A double booking, a guess and an overspend, in one task | A worker logged its grant 5 s after the first check had missed, and called 0.08 s later. That is past its provider's bound of 1 s. The stray was cancelled in 0.3 s. The judge times the bound from the worker's log. It is not shown why the SDK still made the call. |
| The same | A booking stands, is FOUND at the end, and is only reserved in its budget | The call landed 5 s after its grant, at that provider. A check found it, and no retry adopted it. The task is listed as STEP_DIED. |
| The same | A step of one call could not finish | Its retries were DIFFERS, as for a step that has finished with another call. The claim that the refusal names is another step's. |
| `sdks --seed 21 --seconds 480` | An SDK failed with an error that the judge does not list | An attempt ran past its deadline of 60 s. |
| `wire --seed 25 --seconds 380 --fs xfs` | An odd answer | `ListSpending` was refused as PARTIAL, in a run that erased tasks. |
| `wire --seed 12 --seconds 200 --racks abcde --replicas 5` | No verdict | The judge caught only two of three forgeries of one kind, in its own check. |
