package ledger

// A moved fact stores a claim's want and its computed ends among the bits of its flags, where 0.6.0 kept a flag for
// each. So a stored task opens with the listings that it had.
// What that release had stopped listing and stopped remembering reads as notWanted, so an upgrade lists nothing.
const (
	bitUnfounded flags = 1 << 15
	_            flags = 1 << 18 // 0.6.0 stored it, and nothing reads it.
	bitStopped   flags = 1 << 32
	bitLost      flags = 1 << 33
	bitUnpaid    flags = 1 << 34 // On a CANCELLING claim: wantedForNeeds.
	bitOutgrown  flags = 1 << 35 // With bitUnfounded.
	bitWaived    flags = 1 << 45
	bitUnlisted  flags = 1 << 51 // It is wanted, and there is nothing to pay for.
	bitPresumed  flags = 1 << 58 // This and the next are from level 5 on.
	bitOverdue   flags = 1 << 59

	bitsOfEnds = bitUnfounded | bitStopped | bitLost | bitUnpaid | bitOutgrown | bitWaived | bitUnlisted | bitPresumed | bitOverdue
)

var endBits = [...]struct {
	end  ends
	bits flags
}{
	{endStopped, bitStopped}, {endLost, bitLost}, {endUnpaid, bitUnpaid}, {endPresumed, bitPresumed}, {endOverdue, bitOverdue},
	{endOutgrown, bitUnfounded | bitOutgrown}, {endBaseLost, bitUnfounded},
}

func (s *status) storedEnds() (stored flags) {
	if s.ends == 0 && s.want == notWanted {
		return 0
	}
	for _, e := range endBits {
		if s.ends.has(e.end) {
			stored |= e.bits
		}
	}
	if s.want == waived {
		stored |= bitWaived
	}
	switch {
	case s.want == wantedForNeeds && s.state == cancelling:
		stored |= bitUnpaid
	case s.want >= wantedForNeeds && s.state == compensated && !s.ends.has(endUnpaid):
		stored |= bitUnlisted
	}
	return stored
}

// takeStoredEnds moves those bits out of the flags of a status that has just been read.
func (s *status) takeStoredEnds() {
	stored := s.flags & bitsOfEnds
	if stored == 0 {
		return
	}
	s.flags &^= stored
	switch {
	case stored.has(bitLost):
		s.want = wantedItself
	case stored.has(bitWaived) && (s.state == cancelling || stored.has(bitUnpaid|bitUnlisted)):
		s.want = waived
	case stored.has(bitUnpaid | bitUnlisted):
		s.want = wantedForNeeds
	}
	if s.state == cancelling {
		stored &^= bitUnpaid
	}
	for _, e := range endBits {
		if stored&e.bits == e.bits {
			s.ends, stored = s.ends|e.end, stored&^e.bits
		}
	}
}
