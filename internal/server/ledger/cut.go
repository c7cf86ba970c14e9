package ledger

import "intentledger/internal/server/ledger/taskstore"

// CutHistory cuts a whole history between facts, into pieces of about a size. A tombstone's record stays whole.
func CutHistory(history []byte, size int) [][]byte { return CutFacts(0, history, size) }

// CutFacts is CutHistory for the part from an offset on.
func CutFacts(from uint64, history []byte, size int) (pieces [][]byte) {
	if taskstore.IsTombstone(history) {
		return [][]byte{history}
	}
	for at := 0; at < len(history); {
		end := at + wholeFacts(history[at:], offset(from)+offset(at), size)
		pieces, at = append(pieces, history[at:end]), end
	}
	return pieces
}
