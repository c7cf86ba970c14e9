package refetch

import (
	"intentledger/internal/server/replica/standing"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// Answer finds about maxBytes of the entries that a peer has lost, and says if the first was never here.
func Answer(log Log, request *wire.EntryRequest, maxBytes int) *wire.EntryReply {
	reply, size := &wire.EntryReply{}, 0
	for _, p := range request.Entries {
		if size >= maxBytes {
			break
		}
		if e := log.Entry(standing.Point(p)); e != nil {
			size += len(e.Data)
			entry := &wire.RaftEntry{Term: p.Term, Type: int32(e.GetType()), Data: e.Data}
			reply.Found = append(reply.Found, &wire.FoundEntry{Index: p.Index, Entry: entry})
		}
	}
	if len(request.Entries) > 0 && lacks(log, standing.Point(request.Entries[0])) {
		reply.Absent = request.Entries[0]
	}
	return reply
}

// lacks reports whether the log does not lead through an entry. A write that a power cut may have
// torn counts as not made, or two replicas that were both making it would wait for each other.
func lacks(log Log, entry storage.Point) bool {
	// With a later term after it, the entry was in the log of that term's leader.
	torn := log.MayBeTorn(entry) && log.Last().Term == entry.Term
	absent := !log.Has(entry) || torn
	// This comes last because the log may be compacted at any moment. A committed entry that has
	// just gone must not pass for one that was never here, or the asker would drop it.
	first, _ := log.FirstIndex()
	return absent && entry.Index >= first
}
