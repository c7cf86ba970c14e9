package ledger

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// normalize returns the one spelling of a kind or subject that enters the log. It is
// idempotent. Replicas never call it, so a newer Unicode table cannot make them disagree.
func normalize(s string) string {
	if isASCII(s) {
		return strings.ToLower(strings.TrimSpace(s))
	}
	// NFKC can uncover capitals (℡ is TEL) and spaces, and folding can undo a composition.
	s = cases.Fold().String(norm.NFKD.String(s))
	s = strings.Map(foldCherokee, s)
	return strings.TrimSpace(norm.NFKC.String(s))
}

// foldCherokee settles the one script that Unicode folds to capitals, and whose two cases
// cases.Fold swaps instead.
func foldCherokee(r rune) rune {
	if unicode.Is(unicode.Cherokee, r) {
		return unicode.ToUpper(r)
	}
	return r
}

func isASCII(s string) bool {
	for i := range len(s) {
		if s[i] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}
