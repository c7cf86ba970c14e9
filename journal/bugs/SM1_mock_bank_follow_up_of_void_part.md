# SM1: the simulator's bank crashes at a refund that names a void part

Status: fixed.

At seed 1771 a traveller asks for a refund `of` an addition that has since been barred. The ledger grants it on the charge, which is right: `of` names a sale by any of its parts.

**Cause.** The mock bank looked for the sale under the named token, where it has none. `amends`, which tours used before, must name the last part.

**Fix.** Such a call goes to the part on which it was granted. A new check demands that every addition and refund is granted on a part that the bank has made of the named sale.

**Test.** `go run ./cmd/simulate -seed 1771`.
