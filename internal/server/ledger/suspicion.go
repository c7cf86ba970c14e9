package ledger

import (
	"math"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// OnlyDoubt, as an Expiry's term, leaves the attempt live. It is part of an experiment.
const OnlyDoubt = math.MaxUint64

// doubtOnlyAt limits the experiment to the providers whose names end so.
var doubtOnlyAt = ""

// doubtCalls puts a live attempt's calls in doubt, so that they are checked before its lease ends.
func (x *call) doubtCalls(a *v1.Attempt) *v1.Result {
	s := x.findStep(a.Step)
	if !s.runs(a.Epoch) {
		return x.done()
	}
	for _, c := range x.callsOf(s) {
		if !c.flags.has(flagUnread) && strings.HasSuffix(c.provider, doubtOnlyAt) {
			f := x.moveBy(s, c, inDoubt, causeExpired)
			x.record(&f, nil, c)
		}
	}
	x.followMoves()
	return x.done()
}
