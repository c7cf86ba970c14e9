# VF3: `wayfarer` failed two independent checks

Status: fixed, as far as a like workload shows.

The project's journal admitted this, and a model that read it listed it. The first failure was the stall of QC7, which has its own file and fix. The second was a late generator.

The first workload was not kept. `workloads/saturated-fleet.json` has its rate, leases and length, but runs with no FUSE disks.

**Test.** `wayfarer run workloads/saturated-fleet.json --tls --random-faults 11s`. It passed its one run, at b9caeab5 on three cores: 598,537 effects and 24 node events, with a clean audit and no healthy attempt fenced.
