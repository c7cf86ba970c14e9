package sim

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// holds are what a stay's claims count for, worked out from the claims as clients see them.
type holds struct {
	amount int64
	nights []*v1.Intent
}

func holdsOf(claims []*v1.Claim) (h holds) {
	for _, c := range claims {
		if c.State == v1.ClaimState_CLAIM_STATE_VOID || c.State == v1.ClaimState_CLAIM_STATE_COMPENSATED || c.State == v1.ClaimState_CLAIM_STATE_AMENDED {
			continue
		}
		switch h.nights = append(h.nights, c.Intent); {
		case c.CommitSeq != 0 || c.Part.Purpose == v1.Purpose_PURPOSE_BOOK:
			h.amount += c.Amount
		case c.Part.Purpose == v1.Purpose_PURPOSE_ADD:
			h.amount += c.Part.Amount
		}
	}
	return h
}

// judgeChange follows each committed change of a task. No grant may pass a limit or take another stay's night,
// even if its call is never made.
func (n *hostel) judgeChange(t *modelTask) {
	s := n.stays[t.Key().Name]
	if s == nil || s.imported || t.Shrunk() {
		return
	}
	for _, c := range t.Read(wire.OpOf(&v1.GetTaskRequest{Task: s.task})).GetGetTask().Open {
		if !slices.Contains(s.tokens, c.Token) {
			s.tokens = append(s.tokens, c.Token)
		}
	}
	var claims []*v1.Claim
	for _, token := range s.tokens {
		claims = append(claims, t.Claim(token))
	}
	s.holds = holdsOf(claims)
	granted := map[string]int64{}
	for _, other := range n.order {
		for _, account := range other.accounts {
			granted[account] += other.holds.amount
		}
		for _, night := range other.holds.nights {
			if other != s && slices.ContainsFunc(s.holds.nights, func(own *v1.Intent) bool { return sameNight(own, night) }) {
				n.fail(checkAccounts, "%s and %s have both been granted %v", s.task, other.task, night)
			}
		}
	}
	for _, account := range s.accounts {
		if granted[account] > n.limits[account] {
			n.fail(checkAccounts, "%s takes the grants of %s to %d, past its limit of %d", s.task, account, granted[account], n.limits[account])
		}
	}
}

// A showing is what the accounts should show.
type showing struct {
	used    map[string]int64
	holders map[string][]string // by guest
}

func (t *showing) add(s *stay, h holds) {
	for _, account := range s.accounts {
		t.used[account] += h.amount
	}
	for _, night := range h.nights {
		t.holders[night.Subject] = append(t.holders[night.Subject], sprintf("%s %d-%d", s.task, night.Span.From, night.Span.To))
	}
}

// byBooks is what a stay holds at the hostel.
func (n *hostel) byBooks(s *stay) (h holds) {
	for _, r := range n.rooms {
		if r.stay == s && r.cancelled {
			h.amount += r.fee
		} else if r.stay == s {
			h.amount, h.nights = h.amount+r.paid, append(h.nights, r.intent)
		}
	}
	return h
}

func (n *hostel) showing(of func(*stay) holds) showing {
	t := showing{map[string]int64{}, map[string][]string{}}
	for _, s := range n.order {
		t.add(s, of(s))
	}
	return t
}

// accountUnlike returns nothing once every account is the sum of its tasks.
func (a *actor) accountUnlike(want showing) string {
	for _, name := range []string{card, department} {
		got := a.askReview(&wire.Review{Kind: &wire.Review_Account{Account: &v1.GetAccountRequest{Name: name}}}).Review.GetAccount().GetAccount()
		if got.GetUsed() != want.used[name] || got.GetAsked() != 0 || got.GetRecounting() || got == nil {
			return sprintf("an account is %v, and its tasks come to %d", got, want.used[name])
		}
	}
	for _, name := range guests {
		var got []string
		slots := a.askReview(&wire.Review{Kind: &wire.Review_Slots{Slots: &v1.GetSlotsRequest{Kind: "room", Subject: name}}}).Review.GetSlots()
		for _, h := range slots.GetHolders() {
			got = append(got, sprintf("%s %d-%d", h.Task, h.GetFrom(), h.GetTo()))
		}
		slices.Sort(got)
		if held := slices.Compact(slices.Sorted(slices.Values(want.holders[name]))); !slices.Equal(got, held) || slots == nil {
			return sprintf("the nights of %s are with %v, and the tasks hold %v", name, slots, held)
		}
	}
	return ""
}

// auditStays holds the accounts to the hostel's books. The closes end what was kept for replacements that nobody will make.
func (a *actor) auditStays() {
	if a.hostel == nil {
		return
	}
	for _, s := range a.hostel.order {
		if !a.model.task(s.task).Closed() {
			a.closeStay(s, false, 0)
		}
	}
	a.demand(healWithin, func() string {
		for _, s := range a.hostel.order {
			if c := a.model.task(s.task).Describe().Closure; c.EffectsLeft > 0 || c.Waiting > c.ForPerson {
				return sprintf("the close of %s has not ended: %v", s.task, c)
			}
		}
		return a.accountUnlike(a.hostel.showing(a.hostel.byBooks))
	})
}

// byLedger reads what a stay holds from a restored ledger. A tombstone was final when the disks were copied.
func (a *actor) byLedger(s *stay) holds {
	state := a.ask(&v1.GetTaskRequest{Task: s.task})
	if refusedAsClosed(state) {
		a.count("stay: a tombstone recounted")
		return a.hostel.byBooks(s)
	}
	claims := slices.DeleteFunc(state.GetGetTask().Open, func(c *v1.Claim) bool { return c.CommitSeq != 0 })
	standing, entries := a.ask(&v1.GetStandingRequest{Task: s.task}), a.ask(&v1.ListEntriesRequest{Task: s.task})
	if refusedAsClosed(entries) {
		return a.hostel.byBooks(s)
	}
	for _, e := range standing.GetGetStanding().Effects {
		claims = append(claims, e.Claim)
	}
	h := holdsOf(claims)
	for _, r := range a.hostel.rooms {
		// A cancellation whose fee is all that was paid moves no money, and so has no entry of its own.
		wasMade := slices.ContainsFunc(entries.GetListEntries().Entries, func(e *v1.Entry) bool { return a.hostel.calls[e.Sale] == r })
		isHeld := slices.ContainsFunc(claims, func(c *v1.Claim) bool {
			return a.hostel.calls[c.Token] == r && len(holdsOf([]*v1.Claim{c}).nights) > 0
		})
		if wasMade && !isHeld {
			h.amount += r.fee
		}
	}
	return h
}

// reconcileStays is the operator of a held ledger. It returns the audit that must follow the release. Until that has
// ended, claims ask for what the restored tasks hold.
func (a *actor) reconcileStays() (audit func()) {
	if a.hostel == nil {
		return func() {}
	}
	a.ask(&v1.SetProviderRequest{Name: hostelName})
	a.importRoom(a.newStay()) // The copies may lack the accounts' settings too.
	a.setAccounts()
	for _, s := range a.hostel.order {
		a.closeStay(s, false, 0)
	}
	want := a.hostel.showing(a.byLedger)
	taken := a.hostel.rooms[len(a.hostel.rooms)-1].intent
	for range 3 {
		a.employ("spender", func(a *actor) {
			a.claimInVain(&v1.ClaimRequest{Intent: a.anyNights(), Accounts: []string{card}, Amount: max(a.hostel.limits[card]-want.used[card], 0) + 1})
		})
		a.employ("squatter", func(a *actor) { a.claimInVain(&v1.ClaimRequest{Intent: taken.CloneVT(), Exclusive: true}) })
	}
	return func() {
		a.demand(healWithin, a.unfinishedWork)
		a.demand(healWithin, func() string { return a.accountUnlike(want) })
		a.count("stay: recounted after a restore")
	}
}

func (a *actor) claimInVain(r *v1.ClaimRequest) {
	for !a.released {
		a.sleep(5 * ms)
	}
	begin := &v1.BeginRequest{Task: a.unique("late"), Step: "s", AttemptId: "a", LeaseMs: 3_600_000}
	r.Attempt, r.ClaimId, r.Provider = a.ask(begin).GetBegin().Attempt, "c", hostelName
	if result := a.ask(r); result.GetClaim() != nil {
		a.fail(checkAccounts, "after the restore, %v is granted what other tasks hold", r)
	}
}
