# J13: A full node can pass `--memory` while others are rebuilt

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. Earlier checks saw 560 MiB of 512, and 260 of 256. The default now [leaves a
fifth of a container free](FB5-default-memory-fills-the-container.md), but the manual still allows a tenth too much.

A light try did not show it. Three nodes of 256 MiB were filled with 7,260 claims of 12 KB until they shed new tasks, and one was then emptied and rebuilt under 24
callers. The peak was 231 MiB. The earlier checks had tens of thousands of live attempts and repeated kills, which was not staged again. No test in `test/known` shows it.
