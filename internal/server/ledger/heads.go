package ledger

import "intentledger/internal/server/ledger/history"

// A large chunk has a second record, of its facts without their payloads: see package taskstore. These read a fact from either.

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

// headsAround returns the heads of the chunk that holds an offset, and which of them does. It returns
// none if that chunk has no record, or is in memory anyway.
func (t *factLog) headsAround(at offset) (heads []history.Block, i int) {
	if at < offset(t.env.tuning().HeadsFrom) {
		return nil, 0
	}
	if _, resident := t.history.BlockAt(at); resident || t.env.chunks.Has(t.owner(), at) {
		return nil, 0
	}
	heads, i, readBytes := t.env.heads.Around(t.env.Store, t.key, t.owner(), at, skimFact)
	if readBytes > 0 {
		t.env.chunks.Reads++
		t.env.chunks.ReadBytes += readBytes
	}
	return heads, i
}

// skimFact is a taskstore.Skim.
func skimFact(at offset, facts []byte) (headBytes int, next offset) {
	f, c := fact{at: at}, history.Decoder(facts)
	next = f.decodeHead(&c)
	return len(facts) - len(c.Buf), next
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
