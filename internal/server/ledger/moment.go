package ledger

import (
	"iter"

	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/taskstore"
)

// RestOfMoment takes two adjoining pieces of a history, of which the first begins at from. It returns how many of
// the second's leading bytes are facts with the time of the first's last fact.
//
// All facts of one request have one time. So a history that is cut after those bytes has only whole requests.
func RestOfMoment(from uint64, first, second []byte) (size int, _ error) {
	err := taskstore.CatchCorruption(func() error {
		var lastMs int64
		for ms := range factTimes(offset(from), first) {
			lastMs = ms
		}
		for ms, end := range factTimes(offset(from)+offset(len(first)), second) {
			if ms != lastMs {
				break
			}
			size = end
		}
		return nil
	})
	return size, err
}

// factTimes yields each fact's time since the task was born, and where in facts it ends.
func factTimes(from offset, facts []byte) iter.Seq2[int64, int] {
	return func(yield func(int64, int) bool) {
		for c := history.Decoder(facts); len(c.Buf) > 0; {
			f := fact{at: from + offset(len(facts)-len(c.Buf))}
			if f.code(&c); f.kind == factBorn {
				f.ms = 0
			}
			if !yield(f.ms, len(facts)-len(c.Buf)) {
				return
			}
		}
	}
}
