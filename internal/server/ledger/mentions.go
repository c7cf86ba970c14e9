package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
)

// What package search needs of a task: the subjects, keys and receipts in its history.

// A Mention is what one fact says of a claim, for a search to find it by.
type Mention struct {
	Subject string
	Key     string // A follow-up's. For one that a webhook has recorded, it is the provider's id.
	Receipt []byte
}

// An Indexer hears of those as a leader records them.
type Indexer interface {
	Mentioned(task Key, m Mention)
	Erased(task Key)
}

// mention names a claim by the offset of its grant, which is 0 if the fact has nothing to find it by.
func (f *fact) mention() (claim offset, m Mention) {
	switch {
	case f.kind == factGranted && f.terms.stated != nil && f.terms.stated.key != "":
		return f.at, Mention{Subject: f.terms.subject, Key: f.terms.stated.key}
	case f.kind == factGranted && f.terms.subject != "":
		return f.at, Mention{Subject: f.terms.subject}
	case f.kind == factMoved && len(f.payload) > 0 && f.cause != causeListed && f.cause != causeAssumed:
		return f.claim, Mention{Receipt: f.payload}
	}
	return 0, Mention{}
}

func (x *call) tellIndexer(f *fact) {
	if claim, m := f.mention(); claim != 0 && x.env.Indexer != nil {
		x.env.Indexer.Mentioned(x.key, m)
	}
}

// Mentions visits those in about so many bytes of the history, as ReplayFeed does.
func (t *Task) Mentions(from uint64, size int, visit func(claim uint64, m Mention)) (next uint64) {
	return t.eachFact(from, size, func(f *fact) {
		if claim, m := f.mention(); claim != 0 {
			visit(uint64(claim), m)
		}
	})
}

// Mentioned shows a claim without its payloads. It is only for the visit of Mentions.
//
// Only a sale's last part stores that the sale has gone, and a search may find any. So the others show that too,
// except for refunds and releases, which a cancellation does not undo.
func (t *Task) Mentioned(claim uint64) *v1.Claim {
	part := t.claimAt(offset(claim))
	shown, sale := t.presenter().showBare(part), part
	for sale.state == amended && t.graph.amendmentOf(sale.at) != 0 {
		sale = t.claimAt(t.graph.amendmentOf(sale.at))
	}
	if (sale.state == cancelling || sale.state == compensated) && part.purpose() != purposeRefund && part.purpose() != purposeRelease {
		shown.State = v1.ClaimState(sale.state)
	}
	return shown
}

// eachFact returns where to go on, which is End after the last. An offset at which no fact begins counts as 0.
// One beyond the end is from a newer store, such as an earlier leader's, whose reader has had all that this one holds.
func (t *Task) eachFact(from uint64, size int, visit func(*fact)) (next uint64) {
	t.enter()
	defer t.leave()
	if from >= uint64(t.history.End()) {
		return uint64(t.history.End())
	}
	at := offset(from)
	if at != 0 && !slices.Contains(t.factsAround(at), at) {
		at = 0
	}
	var f fact
	for end := min(at+offset(size), t.history.End()); at < end; f = (fact{}) {
		at = t.readWhole(at, &f)
		visit(&f)
	}
	return uint64(at)
}
