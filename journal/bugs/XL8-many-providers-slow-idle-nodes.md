# XL8: claims in doubt at 9,000 providers keep idle nodes busy

Status: fixed.

A model tester left 90,000 claims in doubt at 9,000 providers with no workers. Another task's step then took 230 to 440 ms on the idle cluster, against 2 ms with ten providers.

**Cause.** Every partition looked at each of its providers in every tick, ticked every queue, and told each queue of itself every second.

**Fix.** A partition looks at a provider when something happens to it, and otherwise by an alarm. Queues with no worker take turns. With over 500 providers, those that have no worker are told less often, down to every 5 s.

**Test.** `TestProvidersWithNothingDueCostATickNothing`.
