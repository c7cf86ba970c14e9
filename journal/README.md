# The journal

Each file records one decision: the problem, the options with their numbers, and what failed. [The architecture](../docs/architecture.md) describes the system as it is now.
A file is as of its writing, so where two disagree, go by the one under "Start with".

[What is left to do](open-work.md) lists the unfinished work. [bugs/open](bugs/open) has the bugs that still show, and [bugs](bugs) those that are fixed or were accepted as limits.

| Subject | The decision that holds | Start with | More |
| --- | --- | --- | --- |
| The rules | Every rule lives in the server. A retry is answered from its step's call book, and what the ledger cannot know is stated by the caller or refused. | [core](core.md), [call-book](call-book.md), [exhaustive-check](exhaustive-check.md), [seven-rules](seven-rules.md) | [wrong-answers-of-0.8](wrong-answers-of-0.8.md), [stated-requests](stated-requests.md), [sameness](sameness.md), [loops](loops.md), [rollback](rollback.md), [dropped-requests](dropped-requests.md), [half-done-changes](half-done-changes.md), [wrong-effects](wrong-effects.md), [trips](trips.md), [names](names.md), [late-begin](late-begin.md), [one-call-steps](one-call-steps.md), [lineages](lineages.md), [loose-ends](loose-ends.md), [closing-tasks](closing-tasks.md), [owed-bookings](owed-bookings.md), [unsent-calls](unsent-calls.md), [plain-effects](plain-effects.md), [model](model.md) |
| Money | A sale is the sum of its parts, and each call states its purpose and currency. | [money-as-parts](money-as-parts.md), [stated-money](stated-money.md) | [who-has-paid](who-has-paid.md), [needs-of-a-sale](needs-of-a-sale.md), [sales-as-sums-of-parts](sales-as-sums-of-parts.md), [kept-share](kept-share.md), [wrong-money](wrong-money.md), [accounts](accounts.md) |
| Turns and approvals | The ledger stores them, and a yes holds only for the calls and the view that were shown. | [stored-turns](stored-turns.md), [named-answers](named-answers.md) | [approved-terms](approved-terms.md), [answers-have-one-owner](answers-have-one-owner.md), [whole-turns](whole-turns.md) |
| Providers and chores | Workers ask the provider. Their chores take only spare capacity, and an outage holds up only its own provider. | [storm-control](storm-control.md), [provider-outage](provider-outage.md) | [provider-settings](provider-settings.md), [chores-and-absent-workers](chores-and-absent-workers.md), [unwanted-chores](unwanted-chores.md), [early-checks](early-checks.md), [large-settles](large-settles.md), [stripe-provider](stripe-provider.md) |
| Replication | Each partition is a Raft group, whose log holds the facts that its leader decided. Any majority's disks commit a write. | [replication](replication.md), [facts](facts.md), [without-the-leaders-disk](without-the-leaders-disk.md) | [replica-parts](replica-parts.md), [followers-keep-bytes](followers-keep-bytes.md), [membership](membership.md), [generations](generations.md), [old-processes](old-processes.md), [noticing-old-disks](noticing-old-disks.md), [lasting-witness](lasting-witness.md), [recovery-rules](recovery-rules.md), [bulk-data](bulk-data.md), [time-served](time-served.md) |
| Failures | One judge decides a node's health, from the delay that others see. | [sick-nodes](sick-nodes.md), [failover](failover.md) | [suspicion](suspicion.md), [slow-nodes](slow-nodes.md), [busy-shards](busy-shards.md), [partial-failures](partial-failures.md), [full-disks](full-disks.md), [can-store](can-store.md), [surge](surge.md), [admission](admission.md), [mass-reconnect](mass-reconnect.md), [rush](rush.md), [short-lived-workers](short-lived-workers.md), [sites](sites.md), [lossy-links](lossy-links.md), [far-links](far-links.md) |
| Storage | A node has one log, and a store beside it. Damage is mended from other replicas. | [log](log.md), [task-storage](task-storage.md), [storage-rules](storage-rules.md) | [direct-log](direct-log.md), [history-files](history-files.md), [saving-once](saving-once.md), [shelved-tasks](shelved-tasks.md), [task-parts](task-parts.md), [wide-tasks](wide-tasks.md), [long-searches](long-searches.md), [many-changes](many-changes.md), [damage-log](damage-log.md), [damage-state](damage-state.md), [repair](repair.md), [salvage](salvage.md), [erasure](erasure.md), [namespace-retention](namespace-retention.md), [pacing](pacing.md), [old-store](old-store.md), [large-store](large-store.md), [migration](migration.md), [old-releases](old-releases.md) |
| Backups and standbys | A restored ledger is held until it has been reconciled. | [backup](backup.md), [hold](hold.md) | [partial-answers](partial-answers.md), [buckets](buckets.md), [standby](standby.md), [reconcile](reconcile.md), [copied-settings](copied-settings.md), [signatures](signatures.md) |
| The speed of a write | A write is judged as it arrives, and rounds grow as its shard fills. | [plain-second](plain-second.md), [slowest-waits](slowest-waits.md), [direct-entries](direct-entries.md), [cost-of-a-message](cost-of-a-message.md), [cpu-regained](cpu-regained.md), [where-the-time-goes](where-the-time-goes.md) | [write-path](write-path.md), [request-path](request-path.md), [shards](shards.md), [scheduler](scheduler.md), [scheduling](scheduling.md), [short-passes](short-passes.md), [long-steps](long-steps.md), [turns-and-loads](turns-and-loads.md), [wake-ups](wake-ups.md), [spare-processor](spare-processor.md), [two-cores](two-cores.md), [cores](cores.md), [encoded-calls](encoded-calls.md), [back-half](back-half.md), [facts-speed](facts-speed.md), [throughput](throughput.md), [batched-peak](batched-peak.md), [packets](packets.md), [fewer-waits](fewer-waits.md), [stalls](stalls.md) |
| Memory | One limit covers the node, and the live heap is kept quick to mark. | [memory-limit](memory-limit.md), [garbage](garbage.md) | [smaller-heap](smaller-heap.md), [heap](heap.md), [marks](marks.md), [task-memory](task-memory.md), [fresh-memory](fresh-memory.md), [live-attempts](live-attempts.md) |
| Many nodes | A worker dials the leaders that it needs, or shares its machine's relay. | [cost-of-a-node](cost-of-a-node.md), [relay](relay.md) | [scale](scale.md), [partitions](partitions.md), [home-node](home-node.md), [relays-and-successions](relays-and-successions.md), [more-nodes](more-nodes.md) |
| SDKs and adapters | They are thin, and share one conformance suite. | [sdk](sdk.md), [python-sdk](python-sdk.md), [typescript-sdk](typescript-sdk.md), [agent-adapters](agent-adapters.md) | [client-speed](client-speed.md), [go-callers-state-it](go-callers-state-it.md), [go-sdk-on-the-rules](go-sdk-on-the-rules.md), [parallel-calls-in-go](parallel-calls-in-go.md), [python-thin-sdk](python-thin-sdk.md), [python-safe-defaults](python-safe-defaults.md), [lean-python-and-typescript](lean-python-and-typescript.md), [typescript-stored-turns](typescript-stored-turns.md), [typescript-turns-and-rules](typescript-turns-and-rules.md), [vercel-adapter](vercel-adapter.md), [any-framework](any-framework.md), [new-model-after-an-answer](new-model-after-an-answer.md), [observe-only](observe-only.md) |
| The gateway and MCP | Both use one set of rules, on the Go client. | [gateway](gateway.md), [mcp](mcp.md) | [whose-record](whose-record.md), [one-calls-trouble](one-calls-trouble.md), [mcp-stated](mcp-stated.md), [mcp-rules](mcp-rules.md), [mcp-questions](mcp-questions.md) |
| Operating it | Keys have least privilege, and reports read the tasks or their feed. | [security](security.md), [console](console.md) | [scoped-keys](scoped-keys.md), [search](search.md), [feed](feed.md), [prevented-duplicates](prevented-duplicates.md), [traces](traces.md), [deployment](deployment.md), [release](release.md) |
| Testing and the manual | A deterministic simulator runs the real node, and an audit that shares none of its code judges real runs. | [simulator](simulator.md), [audit](audit.md), [short-ci](short-ci.md) | [ci](ci.md), [fleet-generator](fleet-generator.md), [released-checks](released-checks.md), [second-readings](second-readings.md), [manual](manual.md), [prior-art](prior-art.md) |

These record runs and checks, and decide nothing: [baseline](baseline.md), [earlier-figures](earlier-figures.md), [figures-of-0.7-and-0.8](figures-of-0.7-and-0.8.md), [figures-of-0.9](figures-of-0.9.md), [figures-of-0.10](figures-of-0.10.md), [release-figures](release-figures.md), [first-scale-figures](first-scale-figures.md), [scale-figures-of-0.3](scale-figures-of-0.3.md), [costs-of-0.8](costs-of-0.8.md), [costs-of-0.9](costs-of-0.9.md), [independent-check](independent-check.md), [independent-check-level-2](independent-check-level-2.md), [independent-check-0.7](independent-check-0.7.md), [sdk-record](sdk-record.md), [rules-review](rules-review.md), [outside-check](outside-check.md), [breaking-the-cures](breaking-the-cures.md).
