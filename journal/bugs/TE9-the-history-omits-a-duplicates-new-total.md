# TE9: the history omits a duplicate's new total

Status: fixed.

`test/checks/run wire --seed 9` found it once in 236,774 requests. It needs no fault. A charge of 210 was swapped, and became a DUPLICATE since its provider would not cancel it. An earlier refund of 30 then failed.

The claim, its budget, the entries and the feed all went to 240, which the provider's books confirm. `GetHistory` showed the refund's end, but had no event with the duplicate's new total.

**Fix.** The fact that carries a part's change to the sale's last part was hidden as bookkeeping. From level 7 on it is an event if it moves money, in old tasks too.

**Test.** The last case of `testdata/scenarios/failed_parts.txt`, in `internal/server/ledger`.
