// Package search finds a namespace's claims by their subjects, keys and receipts, and adds up its entries.
//
// Both work by reading every stored task, a page at a time. Both have a short way. A search asks an index which tasks
// to read (index.go), and sums come from the feed's batches if those cover the period (spending.go).
package search

import (
	"iter"
	"slices"
	"strings"
	"unicode"

	"intentledger/internal/server/ledger/naming"

	"golang.org/x/text/cases"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// Fold drops case and accents, so that "zurich" finds "Zürich".
func Fold(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII }) {
		return strings.ToLower(text)
	}
	plain, _, _ := transform.String(transform.Chain(norm.NFKD, runes.Remove(runes.In(unicode.Mn)), cases.Fold(), norm.NFC), text)
	return strokes.Replace(plain)
}

// strokes has the letters that Unicode does not split into a plain one and an accent.
var strokes = strings.NewReplacer("ø", "o", "ł", "l", "ı", "i", "đ", "d", "ð", "d", "ħ", "h", "æ", "ae", "œ", "oe", "þ", "th")

// Rules numbers the way in which text becomes terms, here and in receipts.go. An index of another number is not used, and is built again.
const Rules = 1

// words are those of a subject or a key: "Ann O'Neil" has ann, o and neil.
func words(subject string) iter.Seq[string] {
	return func(yield func(string) bool) { // With one literal, the caller's loop allocates nothing.
		strings.FieldsFuncSeq(Fold(subject), endsWord)(yield)
	}
}

func endsWord(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsNumber(r) && !unicode.IsMark(r) }

// A Query is what somebody has typed. It may be words of a subject, a key, or a reference.
type Query struct {
	folded string
	// A key is stored as it was given, and a subject normalized.
	keyWords, subjectWords []string
	reference              string // Its letters and digits, folded.
}

// NewQuery takes any text.
func NewQuery(text string) Query {
	text = strings.TrimSpace(text)
	q := Query{folded: Fold(text), reference: strings.Join(slices.Collect(words(text)), "")}
	q.keyWords, q.subjectWords = slices.Collect(words(text)), slices.Collect(words(naming.Normalize(text)))
	return q
}

func (q Query) isInSubject(subject string) bool { return hasWords(subject, q.subjectWords) }

func hasWords(text string, wanted []string) bool {
	has := slices.Collect(words(text))
	return len(wanted) > 0 && !slices.ContainsFunc(wanted, func(word string) bool { return !slices.Contains(has, word) })
}

// isInKey also wants the words in their order, so order-3-line-12 does not find order-12-line-3.
func (q Query) isInKey(key string) bool {
	return strings.Contains(Fold(key), q.folded) && hasWords(key, q.keyWords)
}
