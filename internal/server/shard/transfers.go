package shard

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"intentledger/internal/server/peers"
	"intentledger/internal/server/wire"
)

// This file keeps replicas from taking a slow link for one that loses their messages.

// A large answer has this long to show as a transfer, or to arrive.
const transferShowsWithin = time.Second

// A fetch is a replica's request for a page of a snapshot, or for lost entries. The replica repeats it until
// it has the answer. If every repeat were answered, a slow link would carry little but copies.
type fetch struct {
	request    uint64        // a hash
	answeredAt time.Duration // 0 unless the answer has been sent, and is large
}

// repeatsFetch reports whether a message asks for something that is on its way.
func (s *Shard) repeatsFetch(from *link, m *wire.GroupMessage) bool {
	var request uint64
	switch kind := m.Kind.(type) {
	case *wire.GroupMessage_PageRequest:
		request = xxhash.Sum64(wire.Encode(kind.PageRequest))
	case *wire.GroupMessage_EntryRequest:
		request = xxhash.Sum64(wire.Encode(kind.EntryRequest))
	default:
		return false
	}
	last := from.fetches[m.Group]
	waited := s.clock.Now - last.answeredAt
	onItsWay := waited < transferShowsWithin || from.Status().Transferring && waited < peers.LongestTransfer
	if last.request == request && last.answeredAt != 0 && onItsWay {
		return true
	}
	from.fetches[m.Group] = fetch{request: request}
	return false
}

// noteFetched sees every message that a replica sends.
func (s *Shard) noteFetched(to *link, m *wire.GroupMessage, size int) {
	if size > smallAnswerBytes && (m.GetPage() != nil || m.GetEntryReply() != nil) {
		to.fetches[m.Group] = fetch{request: to.fetches[m.Group].request, answeredAt: s.clock.Now}
	}
}

// tickTransfers tells the leaders whose entries, or their acknowledgements, may be crossing a slow link.
func (s *Shard) tickTransfers() {
	for _, l := range s.allLinks {
		if l.Status().Transferring {
			for _, r := range s.replicas {
				r.AwaitTransfer(l.ID)
			}
		}
	}
}
