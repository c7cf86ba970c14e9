# TE9: the history omits a duplicate's new total

Status: limit.

`test/checks/run wire --seed 9` found it once in 236,774 requests. It needs no fault. A charge of 210 was swapped, and became a DUPLICATE since its provider would not cancel it. An earlier refund of 30 then failed.

The claim, its budget, the entries and the feed all go to 240, which the provider's books confirm. `GetHistory` shows the refund's end, but has no event with the duplicate's new total.
The judge of `wire` replays that history, so it complains of such a task.
