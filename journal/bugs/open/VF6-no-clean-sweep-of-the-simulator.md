# VF6: no clean run of 100,000 fresh seeds is on record

Status: open.

A model that read the manual and the journal of 0.7.0 listed it. The only sweep of that size had the ten failures of [SM20](../SM20-mixed-seeds-fail.md), whose traced causes are fixed.
CI runs 800 seeds of the mixed ranges. `go run ./cmd/simulate -seed 21000200000 -seeds 100000` would settle it, and has not been run.
