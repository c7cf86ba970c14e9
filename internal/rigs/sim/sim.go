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
	// OnlyWith, if set, has Sweep pass over the seeds that have not enabled the fault of this name.
	OnlyWith string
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

// The checks, each with what makes it fail.
const (
	// An entry is applied before its leader and a majority have synced it. An acknowledged epoch, decision, commit or result is
	// gone. A voter erases its data, or gives up an undamaged disk.
	checkDurable = "promise 1"
	// A provider makes an effect that overlaps one that stands. In the end the books and the ledger differ.
	checkOneEffect = "promise 2"
	// An attempt that was known to be over gets a write accepted. A finished step has an open claim, or a call lands after it.
	checkFencing = "promise 3"
	// A read of effects is out of order, differs from another, or lacks what was known before it began.
	checkReads = "promise 4"
	// A claim is granted past the gate. An effect is listed that was never made, or cancelled unasked.
	checkNoGuess = "promise 5"
	// A task that was known to be closed lets a step begin, or changes its closure. A cancellation goes out of order, or leaves an
	// effect that could be undone. A task shrinks before its time.
	checkClosing = "closing"
	// A provider acts for a tool that never read its token, or is called again after it has forgotten the key. A step is answered
	// done though an effect that it counts on was known to be cancelled. Two steps replace one effect.
	checkWrongEffect = "wrong effect"
	// A claim is granted on a base that is pending or known to be gone. A charge that has lost its base stands unlisted, or the
	// step that ended the base finishes over it. on_loss cancels too early, or never.
	checkNeeds = "needs"
	// A booking is cancelled unasked before its swap is final, or stands unlisted beside it.
	checkSwap = "swap"
	// An effect is cancelled under its amendment, or without the whole chain of tokens and receipts.
	checkAmend = "amend"
	// A report is refused, or a later answer does not show it.
	checkReport = "report"
	// Only some members are granted. A check may repeat an item that has no key of its own.
	checkGroup = "group"
	// A call is granted before those ahead of it were made, or after its turn had stopped. A charge is for another room than its
	// person was shown. A step finishes without a paused charge.
	checkTurn = "turn"
	// What stands, with its amounts, receipts and totals, differs from the vendors' books. An amendment that failed after its
	// commit is excused if it is listed.
	checkStanding = "standing"
	// One wrong clock reaches an entry's stamp, or a waiting claim's age.
	checkAge = "age"
	// An old SetProvider shortens a bound. A leader logs more time in doubt than has passed, or does not count on from what was
	// logged.
	checkBound = "bound"
	// Effects cost more than the limit, or the totals differ from the books.
	checkBudget = "budget"
	// A call is made twice, or the entries, the totals or the budget differ from the till's books. A bill is not listed exactly
	// when a refund is still owed.
	checkMoney = "money"
	// A grant, or a call by the hostel's own books, passes a limit or takes another task's night. Once all is quiet, or after a
	// restore, an account differs from the sum of its tasks.
	checkAccounts = "accounts"
	// A claim is refused for an outage at a provider that has not failed, or with no time to retry. A step that waited one out ends with no effect, or two.
	checkOutage = "outage"
	// A mail goes twice or before its refund, is lost and not marked as assumed, or is left out unlisted. An outside sale is not refunded exactly once.
	checkPlain = "plain effects"
	// An answer, a refusal included, is not one that a model gave while the call was open. The model is a second ledger that
	// judges each entry's commands as it commits, by its leader's release, and never saves or loads.
	checkLinearizable = "linearizability"
	// Replicas apply different entries at an index, a replica's state differs from the model's, or a version of the directory has
	// two contents. A comparison that cannot be made fails.
	checkAgreement = "agreement"
	// A reader of the feed ends with other entries or claims than the ledger has, before or after a restore, or gets a replay with
	// no cause. Or a search finds an erased task, or a period adds up wrongly.
	checkFeed = "feed"
	// A key for another provider is not refused, or an event names the wrong key.
	checkRights = "rights"
	// The level rises before every member knows it, or never. A node goes on at a level that it does not know.
	checkLevel = "level"
	// A leader's rules propose a fact that package core refuses, or they crash.
	checkCore = "core"
	// A held ledger grants, repeats or cancels. An epoch is issued again, or an imported effect granted again. A recovery loses a
	// revocation or a bound.
	checkRestore = "restore"
	// A cluster judges a command after its seal, or while the other has the ledger. A standby cannot take over.
	checkSwitch = "switch"
	// A term has two leaders.
	checkOneLeader = "one leader"
	// An attempt expires before the leader was awake for a whole lease with no renewal. Renew calls a live attempt fenced.
	checkLease = "lease"
	// A call is answered twice, or left open by a node that stops in order.
	checkOneReply = "one reply"
	// Work or a call does not end after healing. A loop spins, or a link is flooded.
	checkProgress = "progress"
	// An envelope is changed after it was sent.
	checkContract = "contract"
	// Anything panics.
	checkPanic = "panic"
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
		if hasComplaints(seed) {
			a.employ("complaints", (*actor).handleComplaints)
		}
		if hasFerry(seed) {
			a.employ("ferry", func(a *actor) { a.runFerry(250, a.between(time.Second, a.length+2*time.Second)) })
		}
		if hasStandby(seed) {
			a.epilogue = nil
			a.keepStandby()
			return
		}
		a.sleep(a.length)
	})
}
