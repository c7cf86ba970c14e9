package requests

import (
	"encoding/hex"
	"strings"
)

// A TraceID is the W3C trace in which a claim was made. As in that standard, zero means none.
// No rule may compare it: a retry runs in another trace, and must still be handed the first effect.
type TraceID [16]byte

// ParseTraceID takes the empty string for none.
func ParseTraceID(text string) (id TraceID, ok bool) {
	if text == "" {
		return id, true
	}
	if len(text) != hex.EncodedLen(len(id)) || text != strings.ToLower(text) {
		return id, false
	}
	_, err := hex.Decode(id[:], []byte(text))
	return id, err == nil
}

func (id TraceID) String() string {
	if id == (TraceID{}) {
		return ""
	}
	return hex.EncodeToString(id[:])
}
