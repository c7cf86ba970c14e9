# J25: One silent rack loss failed its audit

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. A run at 22f4672 ended with one stray effect and one unfinished step. Its time to
drain had been cut from 90 s to 25; see [cores.md](../cores.md#the-result).

It was never explained, and has not been staged. No test in `test/known` shows it.
