# J25: One silent rack loss failed its audit

Status: not a bug.

The project's own journal admitted this, and a model that read it listed it. A run at 22f4672 ended with one stray effect and one unfinished step. Its time to
drain had been cut from 90 s to 25; see [cores.md](../cores.md#the-result).

It was staged with `workloads/rack-silent.json` at half its rate, cut to 62 s with the fault at the 30th, on seeds 1 to 3. With 90 s to drain all three audits were clean.
With 25 s two failed, and seed 3 had the same two items. Its last trip had crashed at a lookup provider, waited out the bound, and was in its next call when the audit began.
Given the time, that seed drained in 27.7 s. So the audit was taken before the work had ended.
