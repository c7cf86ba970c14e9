# J37: Saturated nodes with little memory stall after one loses its disk

Status: fixed.

An [independent check](../independent-check-level-2.md#an-outage-at-saturation-with-little-memory-not-mended) (a model) met it at 512 and 768 MiB. A survivor's heap passed its
limit, its loops fell behind, and nothing served until a restart, or until the clients stopped.

`go run ./bench/stalls rebuild` now stages it. These are single runs, with three nodes of 512 MiB and the load on four cores of a busy host (`-pin=false -cores 1`).

| Build | The emptied node is whole after | Peak, MiB |
| --- | --- | --: |
| 0.3.0 | Over 90 s | 747 |
| 0.4.0, which charges renewals for their parts | 59 s | 691 |
| With late renewals dropped | 17 s | 523 |

So the charge had not been enough. A node gives a forwarded renewal up after 250 ms, and has room for the next at once. The slow leader still had it, in an inbox that counted only
encoded bytes. Decoded, such forwards took 137 MB. The full heap slowed the loop, and more piled up.

A loop with 4,096 forwards waiting now loses further renewals, and keeps the rest of their envelopes. While memory is short that begins at 1,024, and also takes forwards that add work.
Their senders find that out after half a second. [J13](J13-full-node-passes-its-memory.md) has the rest of the peak.

Giving renewals only half of the front door's budget did not help: claims took their place. Wayfarer could not stage this on one core, since its generator gave out first.

A rebuild under that load is still slow where the processors are short. With two threads for each node on those four cores, beside other work, one took 34 to 90 s, and the case allows 40. Steps went on
finishing in every run.

Test: `TestALoopThatIsBehindLosesRenewalsAndKeepsTheRestOfTheirEnvelopes` in `internal/server/host`.
