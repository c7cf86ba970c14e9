package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// Some runs copy every disk at one moment of their work. After the audit those copies are put back,
// so the ledger has forgotten effects that stand at the providers. The committed history no longer
// holds, so this last part is judged only from outside: by the providers' books, and by what
// clients were once told.

type restoration struct {
	copies       map[*machine]*backup
	restoring    bool         // the copies are back, and the history and the model judge nothing
	epilogue     func(*actor) // follows the audit, if it is not nil
	afterRestore func(*actor) // follows the return of the copies, if it is not nil
	released     bool         // the operator has begun to release the hold
	// restoredReplies answer calls that reached a node after the copies were back. A request that was
	// sent earlier may be held up on the network for that long.
	restoredReplies map[*wire.Reply]bool
}

func (a *actor) copyAllDisks() {
	a.sleep(a.between(0, a.length))
	a.copyDisksNow()
}

func (a *actor) copyDisksNow() {
	if slices.ContainsFunc(a.machines, func(m *machine) bool { return m.suspect || m.spoiled }) {
		return
	}
	a.copies = map[*machine]*backup{}
	for _, m := range a.machines {
		a.copies[m] = m.copyDisk()
	}
}

func (a *actor) restoreAllDisks() {
	a.count("restore: all disks put back")
	a.stopJudging()
	for _, m := range a.machines {
		m.cutPower()
	}
	a.machines = a.machines[:len(a.copies)]
	if a.pair != nil && a.pair.moved {
		a.pair.second.machines = a.machines
	}
	// If all nodes hold all partitions, telling one of them must do.
	told := a.machines
	if len(a.machines) == a.replicas && a.chance(0.5) {
		told = []*machine{pick(a.dice, a.machines...)}
	}
	for _, m := range a.machines {
		m.backup, m.restored = a.copies[m], slices.Contains(told, m)
		m.restore()
		a.after(a.between(0, 300*ms), m.start)
	}
	if a.afterRestore != nil {
		a.afterRestore(a)
	}
	a.reconcileAndRelease()
}

func (w *world) stopJudging() {
	w.restoring, w.restoredReplies = true, map[*wire.Reply]bool{}
	if w.pair != nil {
		w.pair.second.restoring, w.pair.second.restoredReplies = true, w.restoredReplies
	}
}

// reconcileAndRelease is for a ledger that has forgotten effects, and so must be held.
func (a *actor) reconcileAndRelease() {
	a.spawn("zombie", (*actor).pressOnWhileHeld)
	a.demand(healWithin, func() string {
		status := a.try(a.anyServer(), statusCommand(), 3*patience).GetStatus()
		notHeld := func(p *v1.PartitionStatus) bool { return p.Hold != v1.HoldState_HOLD_STATE_HELD }
		if !status.GetHeld() || slices.ContainsFunc(status.Partitions, notHeld) {
			return sprintf("after the restore the status is %v", status)
		}
		return ""
	})
	for _, m := range a.machines {
		m.restored = false
	}
	for _, m := range a.some(pick(a.dice, a.machines...)) {
		anyEnd(m) // The hold must outlast this.
		a.after(a.between(0, 500*ms), m.start)
	}
	a.judgeChoresWhileHeld()
	for _, t := range a.trips {
		a.reconcile(t)
	}
	auditAccounts := a.reconcileStays()
	a.released = true
	a.demand(healWithin, func() string {
		if reply := a.try(a.anyServer(), releaseCommand(), patience); reply.GetReleaseHold() == nil {
			return sprintf("the release is answered %v", reply)
		}
		return ""
	})
	for _, t := range a.trips {
		a.retryAfterRestore(t)
	}
	auditAccounts()
}

// ask is do without the promises, which a restore is allowed to break.
func (a *actor) ask(request any) *v1.Result { return a.insist(a.command(request)).Result }

// pressOnWhileHeld is the agents that have not heard of the restore.
func (a *actor) pressOnWhileHeld() {
	for ; !a.released; a.sleep(a.around(20 * ms)) {
		t := pick(a.dice, a.trips...)
		var request any = &v1.BeginRequest{Task: t.task, Step: a.unique("s"), AttemptId: a.unique("a")}
		if steps := a.promises.task(t.task).steps; len(steps) > 0 && a.chance(0.6) {
			step := pick(a.dice, slices.Sorted(maps.Keys(steps))...)
			attempt := &v1.Attempt{Task: t.task, Step: step, Epoch: 1 + a.Uint64N(2)}
			request = a.claimFor(attempt, a.newOrder(t, step, slot{kind: a.unique("kind")}, a.providers[0]))
		}
		result := a.try(a.anyServer(), a.command(request), 100*ms).GetResult()
		if !a.released && (result.GetBegin() != nil || result.GetClaim() != nil) {
			a.fail(checkRestore, "before the hold is released, %v is answered %v", request, result)
		}
	}
}

func (a *actor) judgeChoresWhileHeld() {
	for _, p := range a.providers {
		a.ask(p.settings)
		for _, chore := range a.ask(&v1.PollChoresRequest{Provider: p.settings.Name, WaitMs: 200}).GetPollChores().GetChores() {
			if chore.Kind == v1.ChoreKind_CHORE_KIND_CANCEL || !restored(chore.Claim) {
				a.fail(checkRestore, "a held ledger hands out a cancellation or a repeat: %v", chore)
			}
			a.count("restore: a check that may only search")
		}
	}
}

// reconcile is the operator, who tells the ledger what the providers' books say of a task.
func (a *actor) reconcile(t *trip) {
	known := map[string]*v1.Claim{}
	for _, e := range a.ask(&v1.ListEffectsRequest{Task: t.task, Limit: limits.MaxListLimit}).GetListEffects().GetEffects() {
		known[e.Claim.Token] = e.Claim
	}
	for _, c := range a.ask(&v1.GetTaskRequest{Task: t.task}).GetGetTask().GetOpen() {
		known[c.Token] = c
	}
	for _, token := range slices.Sorted(maps.Keys(known)) {
		c := known[token]
		provider := a.orderOf(c).provider
		f := provider.findOrBar(c)
		if provider.books[token].cancelled {
			f = &v1.Finding{Outcome: v1.Outcome_OUTCOME_CANCELLED}
		}
		f.Task, f.Token, f.Manual, f.Note = t.task, token, true, "by the provider's books"
		a.ask(&v1.SettleRequest{Findings: []*v1.Finding{f}})
	}
	for _, b := range t.bookings {
		if b.stands() && !b.late && known[b.token] == nil {
			a.importBooking(b)
		}
	}
}

func (a *actor) importBooking(b *booking) {
	request := &v1.ImportRequest{
		Task: b.trip.task, Step: b.step, Intent: a.claimFor(nil, b.order).Intent, Provider: b.provider.settings.Name,
		Token: b.token, Request: []byte(b.request), Receipt: b.receipt(), Amount: b.price,
	}
	send := func() *wire.Reply {
		return a.insist(a.reviewCommand(&wire.Review{Kind: &wire.Review_Import{Import: request}}))
	}
	reply := send()
	// The copies may hold a finish that was reopened later, or that was never acknowledged and then lost.
	if strings.Contains(reply.Result.GetError().GetMessage(), "import the effect under another step") {
		request.Step = ""
		reply = send()
	}
	// They may also hold the voiding of an unread claim that was lost in the same way. Its call was made after all.
	refusal := reply.Result.GetError().GetRefusal()
	isVoided := func(c *v1.Claim) bool { return c.Token == b.token && c.State == v1.ClaimState_CLAIM_STATE_VOID }
	if refusal.GetReason() == v1.Reason_REASON_CONFLICT && slices.ContainsFunc(refusal.Claims, isVoided) {
		a.settleVoided(b)
		return
	}
	late := slices.ContainsFunc(b.trip.bookings, func(other *booking) bool { return other.late })
	if reply.Review.GetImport() == nil && !refusedAsClosed(reply.Result) && !late {
		a.fail(checkRestore, "%v is answered %v", request, reply)
	}
	a.count("restore: an effect imported")
}

// settleVoided does as the refused import says, and demands that the effect is then on record.
func (a *actor) settleVoided(b *booking) {
	f := &v1.Finding{
		Task: b.trip.task, Token: b.token, Outcome: v1.Outcome_OUTCOME_EXISTS, Receipt: b.receipt(), Amount: &b.price,
		Manual: true, Note: "by the provider's books",
	}
	result := a.ask(&v1.SettleRequest{Findings: []*v1.Finding{f}})
	onRecord := func(c *v1.Claim) bool {
		return c.State == v1.ClaimState_CLAIM_STATE_STRAY || c.State == v1.ClaimState_CLAIM_STATE_DUPLICATE
	}
	if !slices.ContainsFunc(result.GetSettle().GetClaims(), onRecord) {
		a.fail(checkRestore, "%v is answered %v", f, result)
	}
	a.count("restore: a voided claim that had an effect")
}

// retryAfterRestore demands that no epoch is issued twice, and no standing effect granted again.
func (a *actor) retryAfterRestore(t *trip) {
	begin := func(step string) *v1.Attempt {
		request := &v1.BeginRequest{Task: t.task, Step: step, AttemptId: a.unique("a"), LeaseMs: uint32(time.Hour.Milliseconds())}
		return a.ask(request).GetBegin().GetAttempt()
	}
	steps := a.promises.task(t.task).steps
	for _, name := range slices.Sorted(maps.Keys(steps)) {
		if attempt := begin(name); attempt != nil && steps[name].attemptIDs[attempt.Epoch] != "" {
			a.fail(checkRestore, "%v is issued a second time", attempt)
		}
	}
	attempt := begin("after the restore")
	if attempt == nil || slices.ContainsFunc(t.bookings, func(b *booking) bool { return b.late }) {
		return
	}
	for _, b := range t.bookings {
		if !b.stands() {
			continue
		}
		claim := a.claimFor(attempt, b.order)
		claim.Budget = ""
		if result := a.ask(claim); result.GetClaim().GetGranted() {
			a.fail(checkOneEffect, "%v is granted, though %s stands at %v", result, b.token, b.provider)
		}
		a.count("restore: a standing effect not granted again")
	}
}
