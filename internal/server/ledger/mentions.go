package ledger

import (
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// What package search needs of a task: the subjects and the receipts in its history.

// An Indexer hears of those as a leader records them.
type Indexer interface {
	Mentioned(task Key, subject string, receipt []byte)
	Erased(task Key)
}

// mention names a claim by the offset of its grant, which is 0 if the fact has neither a subject nor a receipt.
func (f *fact) mention() (claim offset, subject string, receipt []byte) {
	switch {
	case f.kind == factGranted && f.terms.subject != "":
		return f.at, f.terms.subject, nil
	case f.kind == factMoved && len(f.payload) > 0:
		return f.claim, "", f.payload
	}
	return 0, "", nil
}

func (x *call) tellIndexer(f *fact) {
	if claim, subject, receipt := f.mention(); claim != 0 && x.env.Indexer != nil {
		x.env.Indexer.Mentioned(x.key, subject, receipt)
	}
}

// Mentions visits those in about so many bytes of the history, as ReplayFeed does.
func (t *Task) Mentions(from uint64, size int, visit func(claim uint64, subject string, receipt []byte)) (next uint64) {
	return t.eachFact(from, size, func(f *fact) {
		if claim, subject, receipt := f.mention(); claim != 0 {
			visit(uint64(claim), subject, receipt)
		}
	})
}

// Mentioned shows a claim without its payloads. It is only for the visit of Mentions.
func (t *Task) Mentioned(claim uint64) *v1.Claim {
	return t.presenter().showBare(t.claimAt(offset(claim)))
}

// eachFact returns where to go on, which is End after the last. An offset at which no fact begins counts as 0.
func (t *Task) eachFact(from uint64, size int, visit func(*fact)) (next uint64) {
	t.enter()
	defer t.leave()
	at := offset(from)
	if at != 0 && (at >= t.history.End() || !slices.Contains(t.factsAround(at), at)) {
		at = 0
	}
	var f fact
	for end := min(at+offset(size), t.history.End()); at < end; f = (fact{}) {
		at = t.read(at, &f)
		visit(&f)
	}
	return uint64(at)
}

func (c *checker) survey(r *wire.SurveyQuery) {
	switch period := r.GetSpending(); {
	case period == nil:
		c.name("text", strings.TrimSpace(r.GetText()))
	case period.FromMs < 0 || period.ToMs != 0 && period.ToMs <= period.FromMs:
		c.fail("to_ms", "must be after from_ms, which cannot be below 0")
	default:
		c.text("provider", period.Provider, MaxNameBytes)
	}
}
