# CI13: a standby test picks a port in use

Status: fixed.

A developer (a model) saw TypeScript's "a client with both addresses finds a promoted standby" fail after 61 s. It failed once more in 160 runs beside other clusters, in `standby init`.

**Cause.** The test started its second node on a random port, and did not look whether that was free. The node's output was not kept, so this is inferred from the place and the rate.

**Fix.** It takes its address from `freeAddr`, as the network tests do. Its faults, limits and assertions are the same.
