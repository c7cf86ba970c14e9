# Judging a whole trip's money

The audit knew effects only one by one. It had to tell a swap from a duplicate and an amendment from a second
booking, and say whether a trip was charged the right total, without believing the ledger.

## What was chosen

- **The order names its base.** The relation could have been read from the ledger's claims, but then a ledger that
  invented a swap would excuse its own duplicate. The provider's record has it instead.
- **An amendment is an effect for the difference.** Overwriting the base's amount would hide an amendment that is
  made twice, and a cancel that misses part of a chain. As it is, both leave wrong money.
- **A change touches the charge only when its finish is refused as `UNFOUNDED`.** A stub that always added the trip
  up again would pass on a ledger with no needs at all.

That last choice shows two things that the ledger cannot do for its users. Both were found by reasoning, and the
stubs have guarded against them from the start. A step that crashes between cancelling a charge and claiming its
replacement leaves nothing unfounded, so it must journal its intention first. And a payment that adds up what stands
while a failed booking is being made again leaves that booking out, so the orchestrator holds it.

## Planted bugs

`go run ./test/plantedtrips`, with about 1,780 paid trips in each run. The unplanted build had none of these.

| bug | shown as |
| --- | --- |
| A lost base leaves its dependents founded | `wrong_money` 534 |
| A swap's old effect is never cancelled | `wrong_money` 196 |
| An amendment's new amount counts as no change | `wrong_money` 180 |
| A cancellation carries no chain | `wrong_money` 4 |
| A reported failure is taken for a confirmation | `wrong_money` 86 |
| What stands leaves out the first effect | `wrong_money` 1,736 |
| A swap does not wait for its confirmation | `lost` 10 |
| A pending effect meets a need | `listed_trips` 40 |

The last is no wrong money by the audit's definition: when the booking fails, the ledger lists the charge as
unfounded. No stub uses groups, so no bug in them can show.

## The generator's cost

Old and new builds ran side by side on 20 s of `throughput.json`, on a busy machine, so only pairs compare. With the
ledger, CPU time for an effect was 171 and 168 µs, 235 and 237, 303 and 306. With `--unprotected` the new build took a
fifth more. I blamed an allocation for each step's result; removing it changed nothing. The profile showed that larger
events had pushed each attempt's stack through one more doubling. Smaller frames left 6%: 23.9 and 25.4 µs, 31.5 and 33.5.
