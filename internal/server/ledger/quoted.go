package ledger

import (
	"strings"
	"unicode"

	"intentledger/internal/server/ledger/taskstore"
)

// ReadQuotedToken takes a token as a provider or a person passes it on: in any case, and perhaps in groups.
func ReadQuotedToken(text string) (string, bool) {
	text = strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || r == '-' {
			return -1
		}
		return unicode.ToUpper(r)
	}, text)
	_, isToken := taskstore.ParseToken(text)
	return text, isToken
}
