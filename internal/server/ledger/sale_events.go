package ledger

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// A sale remembers the events that it has acted on without recording a part, so that a copy changes nothing. For each it
// stores a hash, and a byte that says whether one of its cancellations explained it.

const eventHashBytes, eventBytes = 8, 9

// eventOf hashes what tells one event from another.
func eventOf(what string, amount int64, id []byte) string {
	return string(binary.BigEndian.AppendUint64(nil, xxhash.Sum64(fmt.Appendf(nil, "%s %d %s", what, amount, id))))
}

// moveReported is the event that a report's move was made, or else that it has failed.
func moveReported(r *v1.ReportRequest, made bool) string {
	return moveOfID(r.Terms.Key, moveOf(r.Terms.Purpose, r.GetAmount()), made)
}

// moveOfID takes 0 for an event with no amount.
func moveOfID(id string, moved int64, made bool) string {
	return eventOf(strconv.FormatBool(made), moved, []byte(id))
}

func (s *status) remembers(event string) bool {
	_, known := s.recalls(event)
	return known
}

func (s *status) recalls(event string) (explained, known bool) {
	for heard := s.details().events; heard != ""; heard = heard[eventBytes:] {
		if strings.HasPrefix(heard, event) {
			return heard[eventHashBytes] != 0, true
		}
	}
	return false, false
}

// remember keeps as many events as a sale may have parts.
func (s *status) remember(event string, explained bool) {
	if len(s.details().events) < limits.MaxAmendments*eventBytes {
		s.editDetails(func(d *details) { d.events += event + string(rune(count(explained))) })
	}
}

// rememberAmount stores an amount in the place of the next event's hash. It reports whether there was room.
func (s *status) rememberAmount(event string, amount int64) bool {
	if len(s.details().events) >= (limits.MaxAmendments-1)*eventBytes {
		return false
	}
	s.remember(event, false)
	s.remember(string(binary.BigEndian.AppendUint64(nil, uint64(amount))), false)
	return true
}

// amountsOf returns those that rememberAmount has stored with an event.
func (s *status) amountsOf(event string) (amounts []int64) {
	for heard := s.details().events; len(heard) > eventBytes; heard = heard[eventBytes:] {
		if strings.HasPrefix(heard, event) {
			amounts = append(amounts, int64(binary.BigEndian.Uint64([]byte(heard[eventBytes:][:eventHashBytes]))))
		}
	}
	return amounts
}

// explainsAnother reports whether one of a sale's cancellations has yet to be heard of as a refund.
func (s *status) explainsAnother() bool {
	left := 1 + int(s.details().failedCancels)
	for heard := s.details().events; heard != ""; heard = heard[eventBytes:] {
		left -= int(heard[eventHashBytes])
	}
	return left > 0
}
