package ledger

// An origin says how a claim came to be. It is known from the claim's first move on, and never changes.
type origin uint8

const (
	grantedAlone origin = iota
	grantedInGroup
	importedWhole
	importedWithoutRequest
)

// originBits are how a moved fact stores each, among its flags.
var originBits = [...]flags{grantedInGroup: 1 << 20, importedWhole: 1 << 43, importedWithoutRequest: 1<<43 | 1<<42}

// imported reports whether a claim was made outside the ledger.
func (s *status) imported() bool { return s.origin >= importedWhole }

// takeStoredOrigin moves those bits out of the flags of a status that has just been read.
func (s *status) takeStoredOrigin() {
	for o := importedWithoutRequest; o > grantedAlone; o-- {
		if bits := originBits[o]; s.flags&bits == bits {
			s.origin, s.flags = o, s.flags&^bits
			return
		}
	}
}
