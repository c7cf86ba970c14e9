package ledger

// CutHistory cuts a whole history between facts, into pieces of about a size. A tombstone's record stays whole.
func CutHistory(history []byte, size int) (pieces [][]byte) {
	if IsTombstone(history) {
		return [][]byte{history}
	}
	for at := 0; at < len(history); {
		end := at + wholeFacts(history[at:], offset(at), size)
		pieces, at = append(pieces, history[at:end]), end
	}
	return pieces
}
