package backup

import (
	"bytes"
	"slices"

	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
)

// A partition that has lost writes goes on otherwise: its hold fences an attempt where the backup has that attempt's payment.
// The two histories cannot be merged, since facts name each other by their offsets. So the task is closed, and keeps one of them.

// extendOneCopy adds a piece to the history that it belongs to, unless it could be either's or is neither's.
func (t *joinedTask) extendOneCopy(piece facts.Change) {
	at := int(piece.Offset)
	// shared is how many of its bytes a history has already, or -1 if it does not fit there.
	shared := func(history []byte) int {
		n := min(len(history)-at, len(piece.Facts))
		if n < 0 || !bytes.Equal(history[at:at+n], piece.Facts[:n]) {
			return -1
		}
		return n
	}
	switch own, rival := shared(t.history), shared(t.rival); {
	case at+len(piece.Facts) > mostFoldedBytes:
	case own > rival:
		t.history = append(t.history, piece.Facts[own:]...)
	case rival > own:
		t.rival = append(t.rival, piece.Facts[rival:]...)
	}
}

// keepBetterCopy follows the last piece. Both copies have all that they agree on, and the better has the later call.
// That is the backup's while the partition is held, and the partition's once it has been reconciled or released.
func (t *joinedTask) keepBetterCopy() {
	if t.rival != nil && slices.Compare(rankOf(t.key, t.rival), rankOf(t.key, t.history)) > 0 {
		t.history = t.rival
	}
}

// rankOf gives the time of a history's last grant or commit, and how many of those it has. It is nil if the history makes no sense.
func rankOf(key ledger.Key, history []byte) []int64 {
	if new(historyCheck).add(facts.Change{Namespace: key.Namespace, Task: key.Name, Facts: history}) != nil {
		return nil
	}
	env, rank := &ledger.Env{}, []int64{0, 0}
	task := ledger.New(env, key)
	for _, fact := range ledger.CutFacts(0, history, 1) {
		_ = task.Follow(task.End(), fact) // It has just been checked.
		if now := task.Describe(); int64(now.Claims+now.Effects) > rank[1] {
			rank = []int64{env.FollowedMs, int64(now.Claims + now.Effects)}
		}
	}
	return rank
}
