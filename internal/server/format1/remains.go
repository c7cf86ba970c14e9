package format1

import "intentledger/internal/server/storage"

// NewKey returns a record's key as format 2 has it, whichever format it is of.
func NewKey(key []byte) []byte {
	if oldKeys.Contains(key) {
		if old, ok := parseOldKey(key); ok {
			return old.rewritten()
		}
	}
	return key
}

// NewRanges returns ranges that cover, in format 2, all that some ranges of either format may have held.
func NewRanges(ranges []storage.KeyRange) (covering []storage.KeyRange) {
	for _, r := range ranges {
		if covering = append(covering, r); r.Overlaps(oldKeys) {
			covering = append(covering, rewrittenRange(r.Intersect(oldKeys)))
		}
	}
	return covering
}
