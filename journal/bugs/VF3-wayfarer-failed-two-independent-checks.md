# VF3: `wayfarer` failed two independent checks

Status: open, since it has not been run again.

The project's journal admitted this, and a model that read it listed it. The first failure was the stall of QC7, which has its own file and fix. The second was a late generator.

That load needs more free cores than were to be had, so no run shows that it now passes.
