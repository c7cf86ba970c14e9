# VC3: a new cluster is sometimes slow to be well

Status: open. It could not be made to recur.

A model reviewer found it in the journal of 0.7.0. One node of a new cluster heard no peer for 1.5 s, and twice 24 nodes did not start in 90 s on two shared cores.

**What was tried.** `test/finds/admitted/new_cluster_is_slow_on_busy_cores.py` founds 24 nodes, without TLS, on two cores beside four busy processes. They were ready after 4 s, in one run.
The slow starts may have been [SB11](../../more-nodes.md#why-it-never-began), which is fixed. The silence of 1.5 s did not recur in 1,381 earlier starts, and was not tried again.

No test fails.
