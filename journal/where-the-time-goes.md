# Where the time goes at full size

## The question for many machines

The brief has 300 nodes, 2,000 workers and 6,000 effects a second, and loses one rack of eight. No build since 0.3.0 has carried that load.
On one machine of 32 cores, [300 idle nodes take 19 cores](more-nodes.md#through-a-racks-loss), so their waits say nothing.

With two cores for each node, how far is each phase from the least that the machines allow? Do the nodes compute, send, sync or wait, and why are the last ones last?
At what load does the cluster shed work, and what does a very busy task do to its neighbours?

That needs 600 cores for the nodes. We use 100 machines of seven cores, with three nodes each and a core for the network, and 20 machines of six for the generators.
