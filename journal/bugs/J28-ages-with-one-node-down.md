# J28: wrong ages with one node down, and a first-release worker with a wrong clock

Status: open.

An independent check (a model) saw the first, and the manual admits the second. The first is fixed.

**Ages, fixed.** With one node of three down, a node that started with a wrong clock broke the tie by its own time, and listed claims as 30 hours old. Now pings carry the time that their sender goes by,
and whether two clocks have agreed on it. A node that starts takes such a time. If both have just started, they stamp by the later clock, since a stamp in the future only makes a check search and an erasure
wait. They list ages by the earlier, so a claim may look younger than it is, but never younger than its logged time in doubt. `TestAgesAreRightWithOneNodeDownAndOneClockWrong` failed in all four cases before.

**A worker of 0.1.0, open.** If its clock is behind by about a key's lifetime, it repeats a call whose key is forgotten, and charges twice. It ignores `age_ms`, and judges the key by its own clock and the claim's stamp.

No fix in the nodes keeps such workers working. Their polls tell neither their clock nor the key's lifetime. The nodes could show them every claim as too old to repeat, as they do one that is `search_only`.
Then no doubt at an idempotent provider with no search would be resolved, for all such workers, whatever their clocks. Doing so only past some age fails both ways: a key may live for less, and a right worker that was away for longer
would leave its doubts to a person. A node sees the same polls from both, so it cannot answer them differently. Workers of 0.2.0 and later are not affected.

Shown on real nodes by [first_release_worker_with_slow_clock_charges_twice.py](../../test/known/finds/admitted/first_release_worker_with_slow_clock_charges_twice.py). It
runs that release's Python SDK, and moves only the worker's `time.time`. With the right clock the worker searches.
