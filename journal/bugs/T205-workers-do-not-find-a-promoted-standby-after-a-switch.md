# T205: workers do not find a promoted standby after a switch

Status: open. No fix has been tried.

A model tester found it. Ordinary fault. Workers list the nodes of two sites. Switch from east to west, make east the standby as the manual says, lose west, and promote east. Running workers never dial east again, and fail until they are restarted. All three SDKs.

**Cause.** At a move, each SDK drops the addresses that its user gave: client/moved.go:36, sdk/python/src/intentledger/_core/nodes.py:254, sdk/typescript/src/thread/cluster.ts:267.

Test: `test/known/run.py T205`.
