package requests

import (
	"strconv"
	"strings"

	"intentledger/internal/server/ledger/history"
)

// MaxKnown bounds a view's text.
const MaxKnown = 256

// ParseView appends a view's numbers to an empty list.
func ParseView(text string, numbers []history.Offset) (_ []history.Offset, ok bool) {
	for part := range strings.SplitSeq(text, ".") {
		n, err := strconv.ParseUint(part, 16, 64)
		if err != nil || len(numbers) > MaxKnown {
			return nil, false
		}
		numbers = append(numbers, history.Offset(n))
	}
	return numbers, true
}

// maxJoinedViews bounds how many views one request may bring.
const maxJoinedViews = 1024

// isViews reports whether a text is a view, or several joined by commas.
func isViews(text string) bool {
	if strings.Count(text, ",") >= maxJoinedViews {
		return false
	}
	for one := range strings.SplitSeq(text, ",") {
		if _, ok := ParseView(one, make([]history.Offset, 0, 8)); !ok {
			return false
		}
	}
	return true
}
