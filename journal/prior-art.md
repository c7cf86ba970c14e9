# Prior art, and what was decided before any code

This entry rests on reading done before the project began: the documentation and some source of Temporal,
Restate, DBOS and their kin, and the API references of ten or so payment, travel and messaging providers. No
provider was called, and the papers were seen only as abstracts or in other people's accounts. "We did not
find" below means no more than that.

## Durable-execution journals

Temporal, Restate and DBOS record each step's result, and replay the record after a crash. If the model's
choice is a step of its own and the provider honours idempotency keys, that already prevents the duplicate.
What we add is narrower than it first looked. It matters when an agent thinks and acts in one step, when it
plans again after a timeout, when two sub-agents want the same thing, and when nobody knows how a call ended.

We take three things from them:

- A finished step's result is stored, and a second delivery gets it back.
- Choices are journaled, so a retry can see what its predecessor decided.
- The intention is durable before the act.

And we differ in four:

| they | we | because |
| --- | --- | --- |
| identify a step by its position in the history | identify an effect by its purpose, and compare purposes for overlap | A model does not replay. Its retry makes other calls in another order, and nights 3-5 and 4-6 are unequal keys. |
| run a step again if its result was never recorded | hold the slot in doubt until the provider has answered | Running again is the duplicate, if the retry picks another provider. |
| bind the retry to the recorded choice | let it revise, provided that it adopts or cancels what exists | The first hotel may have sold out. |
| mostly ask for their workflow model | wrap a single tool call | Agents already live in frameworks. |

The nearest relative that we found is the Rust library agent-effects, which has an "unknown" state and checks
it with the provider. From it come two habits: a late result is kept as evidence, and a failure reported later
cannot clear a doubt. It has no replication of its own, and treats changed input under one key as an error.

## Fencing tokens

Chubby's sequencers and Kleppmann's fencing tokens say that a lease cannot give safety, because a holder may
pause between checking it and acting. The resource itself must refuse an old number. We take that whole for the
ledger: epochs decide who may write, and leases only decide when to retry. From Kafka's producer epochs we take
that raising an epoch must survive a lost reply, hence `attempt_id`, and that deleted state lets a zombie back
in, hence nothing is forgotten.

The argument stops at our door, though. No public provider that we read about checks an epoch, and the retry's
higher number goes to the second hotel, which the zombie never calls. So we can fence a zombie's commit and not
its call. Three things follow:

- The retry goes back to the *old* provider with the old token, which is why a claim journals its provider and request.
- "Not found" frees a slot only with a reason why the call cannot still land. The best reason is a barred token, as in
  Seata's TCC fence, where a cancel that finds nothing leaves a marker for the late original to fail on. The weakest
  is a stated bound on delay, like Chubby's lock-delay, and we go on checking afterwards.
- The guarantee is stated for each kind of provider, since one sentence for all would be false.

Budgets are escrow counters, and compensation is a saga's, with the addition that the undoing can itself be in
doubt or refused.

## Decisions

The headline was first going to be effects per second per core. But a step at the target load lasts about 6.7 s
(40,000 live attempts at 6,000 effects/s), so 50 ms in the ledger is below 1% of it, and etcd or PostgreSQL can
carry that load when nothing fails. What users would notice is a duplicate or a stall. The headline became the
wait of new work when a rack is lost, and throughput came second.

The target is that peak on three nodes of two cores with one down, ten times as much on a cluster, and a flat cost
per node up to 300 nodes. That last size is a test of placement and recovery, as each node would see only 20
effects/s. Even the smallest installation is a cluster, because a granted claim has to outlive a machine.

- **Workers do the checks, and one owner per provider hands them out.** If every retry checked for itself, a lost rack
  would flood the provider. If the ledger called out, it would need credentials and workers would need open ports.
- **A token belongs to a claim.** With one for each slot, a provider would replay its stored decline, or reject the new arguments.
- **The gate covers the whole task by default,** which is the promise. It is costly for wide tasks: if 1% of calls end
  unclear, 87% of waves of 200 contain one. Those tasks can choose the step gate.
- **To replace a booking, cancel first.** The other order has two effects in one slot for a while.
- **A hot task stays in one partition, and is batched.** Spread over several, its reads would not be linearizable from one log.
- **The number of partitions is fixed at `init`.** Splitting online would involve leases, waiters, chores and disk recovery
  all together. Hash ranges keep the option open.
- **Idle partitions share heartbeats and never sleep.** In a trial, 1,024 idle groups used 0.19 cores on three nodes.
- **Raft is etcd's library.** The newest Dragonboat v4 on offer was an untagged commit from 2022.

## Mistakes in the first draft

An exhaustive model of the draft found five:

1. A replica back from an old disk was kept only from voting. It could still acknowledge a deposed leader, and two entries
   committed at one index. It now adopts the highest term first.
2. The witness could vouch for a replica that was still catching up, and so wipe out its floor.
3. Finish left its epoch unfenced, and a delayed Claim was granted in a finished step.
4. Cancelling by reference was taken to be "find or bar". It can undo a call that has just been committed.
5. A step could finish beside a stray.

The model left out five replicas, membership changes, reads, the chore scheduler, the step gate, resolving another step's
claims, and the drift guard as it is now. The last three are covered by the ledger's property test.
