package rules

import (
	"log/slog"
	"slices"

	"intentledger/client"
	"intentledger/internal/tools/jsondoc"
)

// An Answer is what came of one send.
type Answer interface {
	// NeverRan says why, if it is certain that the request did nothing.
	NeverRan() error
	// IsRefusal reports that the server has said no, as with a 4xx or a redirect. Only a rule can say that it did nothing.
	IsRefusal() bool
	// Failed reports an answer that is no success, whatever it matches.
	Failed() bool
	// Meets never takes a timeout or a broken connection for an answer.
	Meets(Matcher) bool
	// MeetsNegative is Meets for an outcome that says that a call did nothing.
	MeetsNegative(Matcher) bool
	Text() string
	Document() jsondoc.Readings
	// Receipt is the answer as the ledger stores it.
	Receipt() []byte
	// Record is the receipt for what a search has found at a path of its answer.
	Record(path string) ([]byte, error)
	// Unread is the error of an answer that matches no outcome, or several. It goes to the log, so it has no content.
	Unread() error
}

// Conclude ends an effect's Call. It gives the grant what the answer says, and returns the receipt, a decline, or an error that
// leaves the call in doubt. Many servers report a failure as {"status": "sold_out"}, so only the rule says what an answer means.
func (r *Rule) Conclude(a Answer, g *client.Grant, log *slog.Logger) ([]byte, error) {
	switch {
	case a.NeverRan() != nil:
		return nil, client.Declined(a.NeverRan())
	case r.WasDeclined(a):
		return nil, client.Declined(nil)
	case !r.Succeeded(a) && a.IsRefusal():
		return nil, client.NeverAssume(a.Unread())
	case !r.Succeeded(a):
		return nil, a.Unread()
	}
	if amount := r.chargedOrNil(a, log); amount != nil {
		_ = g.Charged(*amount) // If that write fails, the commit carries the amount.
	}
	if r.Pending.Match(a) {
		g.Pending()
	}
	return a.Receipt(), nil
}

// chargedOrNil leaves the amount that was claimed on record, if the answer's cannot be read.
func (r *Rule) chargedOrNil(a Answer, log *slog.Logger) *int64 {
	amount, err := r.chargedIn(a)
	if err != nil {
		log.Warn("the amount charged could not be read, so the budget counts the call's own", "provider", r.Provider, "error", err)
	}
	return amount
}

// Succeeded reports an answer that is done or pending, and nothing else.
func (r *Rule) Succeeded(a Answer) bool { return !a.Failed() && !r.Declined.Match(a) && r.accepted(a) }

// WasDeclined is false for an answer that is also done: the rule contradicts itself there.
func (r *Rule) WasDeclined(a Answer) bool { return r.Declined.MatchNegative(a) && !r.accepted(a) }

func (r *Rule) accepted(a Answer) bool { return r.Done.Match(a) || r.Pending.Match(a) }

// rulesOut reports a search's record that would not pass for done as an answer. A record may have another shape, so a field or a
// text that it lacks says nothing. But money is taken to have moved only if the record shows that.
func (r *Rule) rulesOut(record Answer) bool {
	return !slices.ContainsFunc(r.Done, func(m Matcher) bool {
		_, hasField := jsondoc.Find(record.Document(), m.Path)
		isSilent := m.Path == "" || !hasField
		return m.MatchContent(record) || isSilent && !r.Pays() && !r.IsFollowUp()
	})
}

// showsDecline reports a record with a value that declined names. It has no status, so that is not asked of it.
func (r *Rule) showsDecline(record Answer) bool {
	return !r.accepted(record) && slices.ContainsFunc(r.Declined, func(m Matcher) bool { return m.Equals != nil && m.MatchContent(record) })
}
