package ledger

import (
	"encoding/hex"
	"strings"
)

// A traceID is the W3C trace in which a claim was made. As in that standard, zero means none.
// No rule may compare it: a retry runs in another trace, and must still be handed the first effect.
type traceID [16]byte

// parseTraceID takes the empty string for none.
func parseTraceID(text string) (id traceID, ok bool) {
	if text == "" {
		return id, true
	}
	if len(text) != hex.EncodedLen(len(id)) || text != strings.ToLower(text) {
		return id, false
	}
	_, err := hex.Decode(id[:], []byte(text))
	return id, err == nil
}

func (id traceID) String() string {
	if id == (traceID{}) {
		return ""
	}
	return hex.EncodeToString(id[:])
}
