// Package sim runs whole clusters of the shipping node, with their clients and providers,
// on one thread and in virtual time. A seed decides everything, so it replays exactly.
//
// A run creates a cluster, works under faults, heals everything and demands that all work
// ends. Two judges watch it. One follows the committed logs (history.go, model.go). The
// other sees only what clients and providers saw (promises.go, provider.go, audit.go), and
// uses none of the ledger's logic. docs/simulator.md is the manual.
package sim

import (
	"fmt"
	"io"
	"time"
)

// Options adjust a run. Only Length changes what happens in it.
type Options struct {
	// Length is how long faults and new work go on, in virtual time. With 0 the seed decides.
	Length time.Duration
	// Trace, if set, gets a line for each fault, request, reply and committed entry.
	Trace io.Writer
	// Envelopes adds the traffic between nodes to the trace.
	Envelopes bool
}

// Result is what came of one seed.
type Result struct {
	Seed    uint64
	Failure *Failure       // nil if the run was clean
	Counts  map[string]int // how often each notable thing happened
	Elapsed time.Duration  // virtual
	// Fingerprint covers every envelope and reply, and its time.
	Fingerprint uint64
}

// Failure is the first check that a run broke.
type Failure struct{ Check, Detail string }

func (f *Failure) Error() string { return fmt.Sprintf("%s: %s", f.Check, f.Detail) }

// The checks.
const (
	checkDurable      = "promise 1"
	checkOneEffect    = "promise 2"
	checkFencing      = "promise 3"
	checkReads        = "promise 4"
	checkNoGuess      = "promise 5"
	checkClosing      = "closing"
	checkWrongEffect  = "wrong effect"
	checkNeeds        = "needs"
	checkSwap         = "swap"
	checkAmend        = "amend"
	checkReport       = "report"
	checkGroup        = "group"
	checkTurn         = "turn"
	checkStanding     = "standing"
	checkAge          = "age"
	checkBound        = "bound"
	checkBudget       = "budget"
	checkMoney        = "money"
	checkAccounts     = "accounts"
	checkLinearizable = "linearizability"
	checkAgreement    = "agreement"
	checkFeed         = "feed"
	checkRights       = "rights"
	checkLevel        = "level"
	checkRestore      = "restore"
	checkOneLeader    = "one leader"
	checkLease        = "lease"
	checkOneReply     = "one reply"
	checkProgress     = "progress"
	checkContract     = "contract"
	checkPanic        = "panic"
)

// Run simulates one seed.
func Run(seed uint64, o Options) Result {
	w := newWorld(seed, o)
	return w.play(func(a *actor) {
		a.createCluster()
		if hasCutLink(seed) {
			a.cutLinkForGood()
		}
		a.startClients()
		if hasOutings(seed) {
			a.employ("outing desk", (*actor).planOutings)
		}
		if hasStays(seed) {
			a.employ("warden", (*actor).openHostel)
		}
		a.spawn("nemesis", (*actor).makeTrouble)
		if seed%5 == 4 {
			a.spawn("copier", (*actor).copyAllDisks)
		}
		if seed%5 == 2 {
			a.epilogue = (*actor).rewindDirectory
		}
		if seed%10 == 3 {
			a.epilogue = (*actor).stageHalfMovedDisk
		}
		if w.sites > 0 {
			a.spawn("sites", (*actor).troubleSites)
		}
		if w.crowded {
			a.spawn("crowds", (*actor).sendCrowds)
		}
		a.sleep(a.length)
	})
}
