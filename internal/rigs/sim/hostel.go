package sim

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

const hostelName = "hostel"

// The hostel is a fencing provider of rooms. It knows which guest a room is for and which accounts pay for it, so its own
// books show a guest with two rooms, or an account past its limit.
type hostel struct {
	*world
	limits map[string]int64
	stays  map[string]*stay // by task
	order  []*stay
	calls  map[string]*room // by token. nil if that is declined or barred, for good.
	rooms  []*room
}

type room struct {
	stay      *stay
	token     string // of its last call
	intent    *v1.Intent
	paid, fee int64
	cancelled bool
}

func sameNight(a, b *v1.Intent) bool {
	return a.Subject == b.Subject && a.Span.From < b.Span.To && b.Span.From < a.Span.To
}

// take is a call's arrival. It reports whether the hostel has acted on the token.
func (n *hostel) take(c *v1.Claim, amount int64) bool {
	if r, known := n.calls[c.Token]; known {
		return r != nil
	}
	s, r := n.stays[c.Task], n.calls[c.Part.Sale]
	if n.calls[c.Token] = nil; !n.healed && n.chance(n.declines) {
		return false
	}
	switch c.Part.Purpose {
	case v1.Purpose_PURPOSE_BOOK:
		r = &room{stay: s, intent: c.Intent}
		n.rooms = append(n.rooms, r)
	case v1.Purpose_PURPOSE_REFUND:
		amount = -amount
	}
	r.token, r.paid, n.calls[c.Token] = c.Token, r.paid+amount, r
	n.count("stay: " + c.Part.Purpose.String() + " as " + c.Follows.GetHow().String())
	n.tracef(hostelName, "makes %s for %d: %v", c.Token, amount, c.Intent)
	for _, other := range n.rooms {
		if other.stay != s && !other.cancelled && !other.stay.imported && sameNight(other.intent, r.intent) {
			n.fail(checkAccounts, "%s and %s both have a room for %v", s.task, other.stay.task, r.intent)
		}
	}
	for _, account := range s.accounts {
		if granted, _ := n.charged(account); granted > n.limits[account] {
			n.fail(checkAccounts, "%s takes %s to %d at the hostel, past its limit of %d", c.Token, account, granted, n.limits[account])
		}
	}
	return true
}

// charged returns what an account pays for rooms that were granted, and for fees and imported rooms, which nobody could refuse.
func (n *hostel) charged(account string) (granted, unasked int64) {
	for _, r := range n.rooms {
		switch {
		case !slices.Contains(r.stay.accounts, account):
		case r.cancelled:
			unasked += r.fee
		case r.stay.imported:
			unasked += r.paid
		default:
			granted += r.paid
		}
	}
	return granted, unasked
}

// work checks and cancels until the office closes.
func (n *hostel) work(a *actor) {
	for !a.closed {
		settle := &v1.SettleRequest{}
		for _, chore := range a.ask(&v1.PollChoresRequest{Provider: hostelName, WaitMs: 1500, HeedsSearchOnly: true}).GetPollChores().GetChores() {
			c := chore.Claim
			f := &v1.Finding{Task: c.Task, Token: c.Token, ChoreId: chore.Id, Outcome: v1.Outcome_OUTCOME_EXISTS, Receipt: []byte(c.Token)}
			switch r := n.calls[c.Token]; {
			case r == nil:
				n.calls[c.Token], f.Outcome, f.Receipt = nil, v1.Outcome_OUTCOME_BARRED, nil
			case chore.Kind == v1.ChoreKind_CHORE_KIND_CANCEL:
				if !r.cancelled {
					r.cancelled, r.fee = true, pick[int64](n.dice, 0, 0, 0, 0, 0, 1)
				}
				f.Outcome, f.Receipt, f.Amount, f.CoversAmendments = v1.Outcome_OUTCOME_CANCELLED, nil, &r.fee, new(true)
			}
			settle.Findings = append(settle.Findings, f)
		}
		if len(settle.Findings) > 0 {
			a.ask(settle)
		}
		a.sleep(a.around(10 * ms))
	}
}
