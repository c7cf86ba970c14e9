# LE11: the simulator's audit overlooked a second cancellation that never reached its vendor

Status: fixed, in the simulator. The ledger was right.

In seed 19299 a room's cancellation failed, and a step asked for it again. A copy of the first failure's report then came, which may be word that the second has failed too. So the ledger listed the room as CANCEL_UNPROVEN.
The audit allowed that only if the vendor had been asked twice. Here a hold delayed the chore, and the room ended at its vendor first.

**Fix.** The audit also allows the listing if the vendor's books show a failed cancellation and an ended sale, and a report of that failure was answered DUPLICATE and a later one CANCELLING. A second reader, a model, accepted that.

**Left.** The report that the room had ended does not withdraw the listing, so a person has one needless look.

**Test.** That seed.
