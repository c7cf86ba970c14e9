package ledger

import (
	"bytes"

	"intentledger/internal/server/ledger/history"
)

// Some old claims are asked for again and again: the parts of an effect at each of its amendments, the
// bookings that many charges need, or the claims over which thousands of attempts are refused. Each would
// cost four reads of the store every time. So the tasks of an Env share a cache of what their commands have
// read. Pages of effects and events use it, but add nothing, since they pass each claim once.

// recalled keeps two generations. What is used moves to the newer, and the older is dropped whole.
type recalled struct {
	newer, older generation
	sinceMs      int64 // When the newer began.
	judging      bool  // A command is being applied, or tested.
	notArchived  slot  // The last in which that command has found no archived holder.
}

// A generation ends when it is this large or this old.
const generationBytes, generationMs = 8 << 20, 10_000

type generation struct {
	tokens   map[owned[offset]]token  // By grant.
	payloads map[owned[offset]][]byte // By fact.
	// Only these can go out of date. A claim changes only while it is resident, and keepClaim drops it from here.
	claims map[owned[token]]*claim
	bytes  int
}

type owned[K comparable] struct {
	owner history.Owner
	key   K
}

// entryBytes is roughly what a map spends on one.
const entryBytes = 80

// startJudging lets the current call add to the cache.
func (e *Env) startJudging() {
	r, room := &e.recalled, generationBytes
	r.judging = true
	if r.newer.bytes+r.older.bytes == 0 {
		r.sinceMs = e.awake.nowMs
		return
	}
	if e.memoryShort() {
		room /= 8
	}
	if age := e.awake.nowMs - r.sinceMs; r.newer.bytes >= room || max(age, -age) >= generationMs {
		r.newer, r.older, r.sinceMs = generation{}, r.newer, e.awake.nowMs
	}
}

// recall looks a key up in both generations of one map. A value that is in neither is read, unless read says that
// it is not to be kept.
func recall[K comparable, V any](t *factLog, newer *map[owned[K]]V, older map[owned[K]]V, key K, size func(V) int, read func() (V, bool)) V {
	r, wanted := &t.env.recalled, owned[K]{t.owner(), key}
	value, found := (*newer)[wanted]
	if found {
		return value
	}
	value, found = older[wanted]
	if !found {
		value, found = read()
	}
	if found && r.judging && r.newer.bytes < generationBytes {
		if *newer == nil {
			*newer = map[owned[K]]V{}
		}
		(*newer)[wanted] = value
		r.newer.bytes += entryBytes + size(value)
	}
	return value
}

// recallToken returns the token of a grant.
func (t *factLog) recallToken(at offset) token {
	read := func() (token, bool) {
		var granted fact
		t.readKind(at, factGranted, &granted)
		return granted.terms.token, true
	}
	if _, resident := t.history.BlockAt(at); resident {
		k, _ := read()
		return k
	}
	r := &t.env.recalled
	return recall(t, &r.newer.tokens, r.older.tokens, at, func(token) int { return 0 }, read)
}

// recallPayload is for a fact that is not in memory.
func (t *factLog) recallPayload(at offset) []byte {
	r := &t.env.recalled
	return recall(t, &r.newer.payloads, r.older.payloads, at, func(b []byte) int { return len(b) }, func() ([]byte, bool) {
		payload := t.readPayload(at)
		if r.judging && len(payload) < t.env.tuning().ChunkBytes { // Or it would keep its whole chunk. A larger one is all of that.
			payload = bytes.Clone(payload)
		}
		return payload, true
	})
}

// recallClaim returns a claim that is not resident, or nil if the token is unknown. Callers share it, as they do a resident one.
func (t *taskState) recallClaim(k token) *claim {
	r := &t.env.recalled
	return recall(&t.factLog, &r.newer.claims, r.older.claims, k, func(*claim) int { return claimWeight }, func() (*claim, bool) {
		c := t.readClaim(k)
		return c, c != nil
	})
}

// forgetClaim is for a claim that becomes resident.
func (t *factLog) forgetClaim(k token) {
	if r := &t.env.recalled; t.id != 0 {
		delete(r.newer.claims, owned[token]{t.id, k})
		delete(r.older.claims, owned[token]{t.id, k})
	}
}
