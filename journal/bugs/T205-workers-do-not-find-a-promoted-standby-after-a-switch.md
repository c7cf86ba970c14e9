# T205: workers do not find a promoted standby after a switch

Status: fixed.

A model tester found it. Ordinary fault. Workers list the nodes of two sites. Switch from east to west, make east the standby as the manual says, lose west, and promote east. Running workers never dial east again, and fail until they are restarted. All three SDKs.

**Cause.** At a move, each SDK drops the addresses that its user gave: client/moved.go:36, sdk/python/src/intentledger/_core/nodes.py:254, sdk/typescript/src/thread/cluster.ts:267.

**Fix.** Each SDK keeps those addresses, and dials them only while no node answers. A third cluster that has taken one is ignored.

Tests: `TestASeedOutlastsAMove` in client/, and "a client finds its first address again after a switch" in the other two SDKs.
