package format1

// A move is a claim's next status, which a rule may amend before it records it as the next fact.
type move struct {
	status
	claim   *claim
	cause   byte
	payload []byte
}

func (x *ruling) move(c *claim, to state, cause byte) move {
	m := move{status: c.status, claim: c, cause: cause}
	if to != c.state {
		m.state, m.movedMs = to, x.nowMs()
		m.flags &^= flagWatched
	}
	return m
}

// commitMove makes a claim the task's next effect. The epoch is 0 if no attempt commits it.
func (x *ruling) commitMove(c *claim, epoch uint64, cause byte) move {
	m := x.move(c, committed, cause)
	m.commitSeq, m.commitEpoch = uint64(len(x.effects))+1, epoch
	return m
}

// learn adds what a provider said of an effect. What it left unsaid stays as it was.
func (x *ruling) learn(m *move, receipt []byte, amount *int64) {
	if len(receipt) > 0 {
		m.payload, m.receipt = receipt, x.end
	}
	if amount != nil {
		m.amount = *amount
	}
}

// newMovedFact leaves the fields that depend on the cause to the caller.
func (x *ruling) newMovedFact(m move) *writer {
	w := x.newFact(factMoved)
	w.ref(m.claim.at)
	w.byte(m.cause)
	w.byte(byte(m.state))
	w.byte(byte(m.flags))
	w.int(m.amount)
	w.ref(m.receipt)
	w.uint(m.commitSeq)
	w.uint(m.commitEpoch)
	w.ref(m.cancelledBy)
	w.int(x.nowMs() - m.movedMs)
	return w
}

// recordMoveBy records a move by a step's live attempt.
func (x *ruling) recordMoveBy(s *step, m move) {
	w := x.newMovedFact(m)
	w.ref(s.began)
	x.record(w, m.payload)
}

// recordMoveOfClose records a move that no attempt made.
func (x *ruling) recordMoveOfClose(m move) {
	w := x.newMovedFact(m)
	w.ref(0)
	x.record(w, nil)
}
