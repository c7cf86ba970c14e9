package ledger

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A sale remembers the events that it has acted on without recording a part, so that a copy changes nothing. For each it
// stores a hash, and a byte that says whether one of its cancellations explained it.

const eventHashBytes, eventBytes = 8, 9

// eventOf hashes what tells one event from another.
func eventOf(what string, amount int64, id []byte) string {
	return string(binary.BigEndian.AppendUint64(nil, xxhash.Sum64(fmt.Appendf(nil, "%s %d %s", what, amount, id))))
}

func (s *status) remembers(event string) bool {
	for heard := s.details().events; heard != ""; heard = heard[eventBytes:] {
		if strings.HasPrefix(heard, event) {
			return true
		}
	}
	return false
}

// remember keeps as many events as a sale may have parts.
func (s *status) remember(event string, explained bool) {
	if len(s.details().events) < MaxAmendments*eventBytes {
		s.editDetails(func(d *details) { d.events += event + string(rune(count(explained))) })
	}
}

// explainsAnother reports whether one of a sale's cancellations has yet to be heard of as a refund.
func (s *status) explainsAnother() bool {
	left := 1 + int(s.details().failedCancels)
	for heard := s.details().events; heard != ""; heard = heard[eventBytes:] {
		left -= int(heard[eventHashBytes])
	}
	return left > 0
}
