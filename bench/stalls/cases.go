package main

import "context"

// A benchCase is one way to stall a cluster.
type benchCase struct {
	name  string
	about string // With a %d for the size.
	size  int
	most  int // If not 0, -times takes the size no further: a limit of the ledger's, or of one machine's.

	bystanders bool
	tenants    bool // The cluster has TLS and keys, and the bystanders have a namespace of their own.
	memoryMiB  int  // If not 0, each node's limit.

	// movesLeaders says that the case stops a node. Bystanders may then wait for its successors, up to failoverLimit.
	movesLeaders bool
	// prepare runs before the bystanders start, and returns the part that is measured.
	prepare func(ctx context.Context, r *rig, n int) (work, error)
}

// work returns the case's own figure. It fails if the figure is past its limit, or if the cluster did
// not do what was asked.
type work func(ctx context.Context) (figure string, err error)

const smallNodeMiB, leastNodeMiB = 768, 256

var cases = []benchCase{
	{name: "doubts", size: 5000, bystanders: true, prepare: doubts,
		about: "%d claims of one task are in doubt, and as many attempts each claim once"},
	{name: "settle-closed", size: 50_000, bystanders: true, prepare: settleClosed,
		about: "settle %d claims of a closed task"},
	{name: "cancel-close", size: 2000, bystanders: true, prepare: cancelClose,
		about: "a close cancels %d effects"},
	{name: "list-effects", size: 5000, bystanders: true, prepare: listEffects,
		about: "%d ListEffects at once, of 1,000 effects each"},
	{name: "get-task", size: 400, bystanders: true, prepare: getTask,
		about: "%d GetTask at once, of 400 tasks of 3 MB that are not cached"},
	{name: "huge-readers", size: 200_000, bystanders: true, prepare: hugeReaders,
		about: "4 callers list a task of %d effects, half of which need the others, for 10 s"},
	{name: "pending", size: 100_000, bystanders: true, memoryMiB: smallNodeMiB, prepare: pendingEffects,
		about: "%d effects stay pending on nodes of 768 MiB, and 10,000 new tasks arrive"},
	{name: "payloads", size: 1000, bystanders: true, prepare: payloads,
		about: "%d callers claim with requests of 1 MiB, for 5 s"},
	{name: "late-claims", size: 100_000, bystanders: true, prepare: lateClaims,
		about: "late claims, 1 for each 100 effects, on a finished step of %d effects"},
	{name: "amendments", size: 50, bystanders: true, prepare: amendments(256),
		about: "%d effects of one task are each amended 100 times"},
	{name: "amended-receipts", size: 4, bystanders: true, prepare: amendments(256 << 10),
		about: "%d effects of one task are each amended 100 times, with receipts of 256 KiB"},
	{name: "needs", size: 500, bystanders: true, prepare: manyNeeds,
		about: "%d claims, from 100 callers, each need the same 1,000 effects"},
	{name: "after-changes", size: 30_000, bystanders: true, prepare: afterChanges,
		about: "%d sub-agents finish, after as many other effects of their task have ended"},
	{name: "checks", size: 100_000, bystanders: true, prepare: checks,
		about: "%d claims are in doubt on separate tasks, and 32 chore workers arrive"},
	{name: "tenant", size: 20_000, bystanders: true, tenants: true, prepare: tenant,
		about: "one namespace has %d callers, for 10 s"},
	{name: "waiters", size: 2000, bystanders: true, prepare: waiters,
		about: "%d attempts wait for one slot, and each declines it in turn"},
	{name: "providers", size: 9000, most: 9990, bystanders: true, tenants: true, prepare: providers,
		about: "one namespace sets %d providers, or as many as it may"},
	{name: "costly", size: 100, most: 1000, bystanders: true, prepare: costly,
		about: "%d callers' claims each need the same 1,000 effects, for 20 s"},
	{name: "unknown-tokens", size: 2000, bystanders: true, prepare: unknownTokens,
		about: "%d callers report tokens that no task has, for 5 s"},

	{name: "growth", size: 40_000, most: 40_000, memoryMiB: smallNodeMiB, prepare: growth,
		about: "%d live attempts go on deciding 1 KB for 40 s, on nodes of 768 MiB"},
	{name: "full", size: 100_000, memoryMiB: leastNodeMiB, prepare: full,
		about: "fill nodes of 256 MiB with up to %d attempts, which then claim, commit and finish"},
	{name: "rebuild", size: 60_000, memoryMiB: 512, prepare: rebuild(512),
		about: "%d callers and their renewals saturate nodes of 512 MiB, which each lose their disk in turn"},
	{name: "rebuild-least", size: 30_000, memoryMiB: leastNodeMiB, prepare: rebuild(leastNodeMiB),
		about: "the same with %d callers, on nodes of 256 MiB"},
	{name: "provider-quota", size: 10_000, most: 10_000, tenants: true, prepare: providerQuota,
		about: "one namespace tries to set %d providers, and then another needs one"},
	{name: "flood", size: 400_000, most: 1_000_000, prepare: flood,
		about: "%d tasks at once, against the same from 2,000 callers"},
	{name: "stutter", size: 1, prepare: stutter,
		about: "%d dead attempt of a 5 s lease, whose leader pauses for 250 ms every 3 s"},
	{name: "starved", size: 100_000, prepare: starved,
		about: "%d callers with leases of 2 s, while one node runs a tenth of the time"},
	{name: "stop-starved", size: 100_000, bystanders: true, tenants: true, movesLeaders: true, prepare: stopStarved,
		about: "the same %d callers, and that node is stopped after 5 s"},
	{name: "stop", size: 50_000, prepare: stopOverloaded,
		about: "SIGTERM a node under %d callers, of whom a tenth list 1,000 effects"},
	{name: "ulimit", size: 10_000, prepare: underUlimit,
		about: "nodes under ulimit -v 4000000 carry %d effects"},
	{name: "memory", size: 874_000, memoryMiB: smallNodeMiB, prepare: fillMemory,
		about: "offer %d claims that stay in doubt to nodes of 768 MiB"},
	{name: "outage", size: 1_000_000, memoryMiB: smallNodeMiB, prepare: outage,
		about: "%d steps wait for a provider that fails every call, on nodes of 768 MiB"},
	{name: "keep-alive", size: 5000, most: 15_000, prepare: keepAlive,
		about: "%d keep-alive clients at one node"},
	{name: "restart", size: 500_000, most: 1_000_000, prepare: restart,
		about: "restart a node with %d live attempts, while plain clients call it"},
	{name: "frozen-workers", size: 4, prepare: frozenWorkers,
		about: "%d chore workers freeze, and then claims fall in doubt"},
	{name: "patience", size: 5, most: 25, prepare: patience,
		about: "the leader dies while a claim waits with a patience of %d s"},
	{name: "rack-trip", size: 10_000, prepare: rackTrip,
		about: "a rack loss orphans a trip of %d sub-agents, against the same on separate tasks"},
}

func (c benchCase) sizeAt(times int) int {
	if c.most > 0 {
		return min(c.size*times, c.most)
	}
	return c.size * times
}
