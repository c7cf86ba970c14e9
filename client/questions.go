package client

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"

	v1 "intentledger/api/intentledger/v1"
)

// maxKey is the longest key that is stored as it is.
const maxKey = 200

// questions is what an attempt knows of a person's answers. Each question stores a memo of the calls that have a yes
// once it has one: its own call, and those that were approved on the way to it.
type questions struct {
	paused atomic.Pointer[Paused] // Set once a guard of this attempt has asked.

	mu   sync.Mutex // It is held while a question is stored, so that parallel guards ask only one.
	memo memo
}

type memo struct {
	Approved []string `json:"approved,omitempty"` // The names of calls: see guard.nameUnder.
	// Waiting has, by name, the claims of the approved calls that have no effect yet. A later question
	// lists them too, since the ledger holds a run to the calls that its approval lists.
	Waiting map[string][][]byte `json:"waiting,omitempty"`
}

// takeUp reads the memo of an approval. One that another program wrote approves no call.
func (q *questions) takeUp(approval string, stored []*v1.PausedTurn) {
	for _, turn := range stored {
		if turn.Id == approval && json.Unmarshal(turn.Memo, &q.memo) != nil {
			q.memo = memo{}
		}
	}
}

// made takes a guard, or nil, whose call has got its effect.
func (q *questions) made(g *guard) {
	if g == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, name := range g.passed {
		delete(q.memo.Waiting, name)
	}
}

// with returns the memo of a question about one more call.
func (m memo) with(name string, claims []*v1.ClaimRequest) memo {
	next := memo{Approved: append(slices.Clip(m.Approved), name), Waiting: map[string][][]byte{}}
	maps.Copy(next.Waiting, m.Waiting)
	for _, claim := range claims {
		stored, _ := claim.MarshalVT() // It cannot fail.
		next.Waiting[name] = append(next.Waiting[name], stored)
	}
	return next
}

// question returns the request that stores the memo.
func (m memo) question(key string) *v1.PauseTurnRequest {
	if len(key) > maxKey || strings.ContainsFunc(key, unicode.IsControl) { // The ledger takes only a name.
		key = fmt.Sprintf("%x", sha256.Sum256([]byte(key)))
	}
	req := &v1.PauseTurnRequest{Key: key}
	if len(m.Approved) > 0 {
		req.Memo, _ = json.Marshal(m) // It cannot fail.
	}
	for _, name := range m.Approved {
		for _, stored := range m.Waiting[name] {
			if claim := new(v1.ClaimRequest); claim.UnmarshalVT(stored) == nil {
				req.Calls = append(req.Calls, &v1.TurnCall{Claim: claim})
			}
		}
	}
	return req
}
