# Trying to break the last cures of 0.9.0

The tester was a model that had written none of the product. It used the manual, real nodes on loopback and mock providers, and read the source for leads.
It looked for a duplicate, a loss or a wrong answer that nothing lists, and for fault-free work that is refused or listed. Its programs were scratch work, and are not kept.

## Method

| Programs | How they were judged | Finds |
| --- | --- | --- |
| 10,000 generated programs of plain code, each in all three SDKs | By the mock's books, and by any difference between the SDKs | TG5, TG6, TG8, TG15 |
| 1,629 programs, run whole and with crashes | The books must be equal. | None |
| 13,000 generated conversations with late and repeated answers, in Python and TypeScript | The same way as the programs. No call may go without a yes, or after a no. | TG9, TG10 |
| 1,200 conversations with no fault | Nothing may be refused or listed. | None but TG16 again |
| About 150 written cases near each fix, with the gateway, sub-agents, streams and steps of 1,150 calls | By reading | TG1 to TG4, TG7, TG11 to TG14, TG16, TG17 |
| REST, MCP over HTTP and the MCP proxy, for 340 s of killed and paused gateways, proxies and nodes | 5,991 effects against the API's books | None |

The first of those three runs with faults had 30 complaints. The 12 that were read were the judge's mistake: it took a server's own refusal, which the proxy passes on, for a success. The other two runs, with that mended, had none.

Comparing the SDKs was the cheapest judge, since each works out by itself which failed calls were made good.

## Results

[bugs/](bugs/) has the finds. Each fix was tried again on real nodes, except the last change to TG10, which only the cases saw. Two finds stay as limits:

- **TG12.** A guard's question does not stop a run that never asks for the call. Give the step `requires`.
- **TG10, without `in_loop`.** In Python a model may end its work although its second call for a slot was refused. It has been told so.

Four fixes bred a bug: TF3's bred TG14, TG11's bred TG16, and TG16's bred TG17. TG10's broke two cases, which no other test noticed for over an hour, since CI does not run them.
TG16's first fix passed its scenario and failed on real nodes, because the scenario sent its requests in another order than the SDKs.

Nothing was found against TF5, GW1, TD5 or RW4, nor in the console's lists of prevented duplicates and loose ends.

These are safe, and were only recorded:

- Go is UNMET after a caught KEPT of a cancel, where the other SDKs finish.
- TypeScript is UNMET if a model cancels the room that was just approved, or is refused another request for a slot that it was briefed on. Python finishes.
- If a framework reuses its calls' ids, Python refuses a yes to a call that is asked about again after a no.
- The gateway refuses a cancel that has another value than its call in a header that a template reads.

Code that catches DIFFERS before it has asked for the standing effect is taken to keep that effect. So TD4's loop still finishes if its retry takes the two calls in the other order.

The default deadline of an hour was not waited out. The Mastra case needs Node 22, and was not run. TF4's new wording was not read, and only the last trips had RX5's fix.

## The sweeps

| Commit | Cores | Python cases | TypeScript, Go and MCP cases | Trips |
| --- | --- | --- | --- | --- |
| de2000b6 | 3 | 131 of 135 | 19 of 19 | 2,000 of 2,000, seed 261381 |
| ba5bec82 | 4 | 129 of 135 | Not run | 2,000 of 2,000, seed 238723 |
| 8dc212d2 | 4 | 133 of 135 | 19 of 19 | |
| 32f09281 | 4 | | | 2,000 of 2,000, seed 680652 |

The runner starts 32 cases at once, which is too many for so few cores. No whole run passed. Two failures at ba5bec82 were TG10's, and each of the others held when it was run apart.
Those missed limits of time: `one_disk_stalls` and `temporal_result_loses_aliased_fields` in all three runs, and two that start clusters of their own.
`group_retried_with_other_members` once gave no result in 180 s. That is not traced. Its worker dies just after a lookup's `read`, which is not awaited, so a claim may have waited for a person.

At de2000b6, 24 of the 25 known issues failed as expected, and VC9 passed.

The copies in `test/cases` and `test/trips` were compared with their originals, token by token. None is missing. Those that held on 0.8.0 differ by the changelog's upgrade steps, and by their style.
Where a charge was changed with `amends`, that takes a rewrite: `retry_refunds_twice` now has two scenarios for three.
