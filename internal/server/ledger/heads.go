package ledger

import (
	"slices"
	"sort"

	"intentledger/internal/server/ledger/history"
)

// A chunk is read whole, since it has one checksum. But a request may name thousands of effects, and need none of their
// payloads. So a chunk that is mostly payloads also has a record of its facts without them. That record is only
// a shortcut, and a chunk that lacks one is read instead. journal/answers-have-one-owner.md has the reasons.

// carriesPayload reports whether a fact ends with a caller's bytes, as opposed to a message of the rules.
func (k factKind) carriesPayload() bool {
	return k == factGranted || k == factMoved || k == factEnded || k == factDecided
}

// decodeHead reads a fact without a caller's payload, and returns the offset of the next.
func (f *fact) decodeHead(c *codec) (next offset) {
	before := len(c.Buf)
	size := f.codeHead(c)
	next = f.at + offset(before-len(c.Buf)) + offset(size)
	if size > 0 && !f.kind.carriesPayload() {
		f.payload = c.Take(size)
	}
	return next
}

// saveHeads is for the chunk that has just been saved, from an offset on.
func (t *factLog) saveHeads(w Writer, start offset, parts [][]byte) {
	size, tuning := int(t.history.Saved()-start), t.env.tuning()
	if size <= tuning.ChunkBytes || start < offset(tuning.HeadsFrom) {
		return
	}
	var heads []byte
	at := start
	for _, part := range parts {
		for len(part) > 0 {
			f, c := fact{at: at}, history.Decoder(part)
			at = f.decodeHead(&c)
			heads = append(heads, part[:len(part)-len(c.Buf)]...)
			part = part[at-f.at:]
		}
	}
	if len(heads) <= size/2 {
		w.Put(t.numberedKey(familyHeads, uint64(start)), heads)
	}
}

// chunkHeads is one such record, with a block for each fact.
type chunkHeads struct {
	owner history.Owner
	facts []history.Block
	end   offset
}

// find returns the fact that holds an offset, or -1.
func (h *chunkHeads) find(owner history.Owner, at offset) int {
	if owner != h.owner || at >= h.end {
		return -1
	}
	return sort.Search(len(h.facts), func(i int) bool { return h.facts[i].At > at }) - 1
}

// headsAround returns the heads of the chunk that holds an offset, and which of them does. It returns
// none if that chunk has no record, or is in memory anyway.
func (t *factLog) headsAround(at offset) (heads []history.Block, i int) {
	if at < offset(t.env.tuning().HeadsFrom) {
		return nil, 0
	}
	if _, resident := t.history.BlockAt(at); resident || t.env.chunks.Has(t.owner(), at) {
		return nil, 0
	}
	last := &t.env.heads
	if last.find(t.owner(), at) < 0 {
		*last = t.readHeads(at)
	}
	if i = last.find(t.owner(), at); i < 0 {
		return nil, 0
	}
	return last.facts, i
}

// readHeads returns the last record that starts no later than an offset.
func (t *factLog) readHeads(at offset) chunkHeads {
	h := chunkHeads{owner: t.owner()}
	var record []byte
	t.env.Store.ScanBack(t.numberedKey(familyHeads, 0), t.numberedKey(familyHeads, uint64(at)+1), func(key, value []byte) bool {
		h.end, record = offset(keyNumber(key)), slices.Clone(value)
		return false
	})
	for c := history.Decoder(record); len(c.Buf) > 0; {
		h.facts = append(h.facts, history.Block{At: h.end, Data: c.Buf})
		f := fact{at: h.end}
		h.end = f.decodeHead(&c)
	}
	if at < h.end { // Otherwise the read of the chunk counts.
		t.env.chunks.Reads++
		t.env.chunks.ReadBytes += len(record)
	}
	return h
}

// headAt returns bytes that begin with the fact at an offset, perhaps without a caller's payload.
func (t *factLog) headAt(at offset) []byte {
	if heads, i := t.headsAround(at); heads != nil && heads[i].At == at {
		return heads[i].Data
	}
	return t.bytesAt(at)
}

// payloadSize is the length of what payload would return.
func (t *factLog) payloadSize(at offset) int {
	if at == 0 {
		return 0
	}
	f, c := fact{at: at}, history.Decoder(t.headAt(at))
	return int(f.codeHead(&c))
}
