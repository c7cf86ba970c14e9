// Package search finds a namespace's claims by their subjects and receipts, and adds up its entries.
//
// Both work by reading every stored task, a page at a time. Both have a short way. A search asks an index which tasks
// to read (index.go), and sums come from the feed's batches if those cover the period (spending.go).
package search

import (
	"bytes"
	"iter"
	"slices"
	"strings"
	"unicode"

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
	return plain
}

// Indexes hold hashes of words and references. So if these rules change, indexes must be built again.

// words are those of a subject: "Ann O'Neil" has ann, o and neil.
func words(subject string) iter.Seq[string] {
	return strings.FieldsFuncSeq(Fold(subject), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsNumber(r) && !unicode.IsMark(r) })
}

// Only the start of a receipt is searched.
const mostReferences, mostReceiptBytes = 32, 8 << 10

// references yields the parts of a receipt that look like an id, whatever its format. Each is a run of ASCII letters and digits that
// has a digit and four characters, or is five or more capitals. So {"id": "ch_3Nk9", "pnr": "QXJZLM", "nights": 2} has 3Nk9 and QXJZLM.
func references(receipt []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		found := 0
		for run := range runs(receipt[:min(len(receipt), mostReceiptBytes)]) {
			if len(run) < 4 || !hasDigit(run) && (len(run) < 5 || slices.ContainsFunc(run, func(b byte) bool { return b >= 'a' })) {
				continue
			}
			if found++; !yield(run) || found == mostReferences {
				return
			}
		}
	}
}

func hasDigit(run []byte) bool {
	return slices.ContainsFunc(run, func(b byte) bool { return b <= '9' })
}

// runs ends at a control character, since what follows is not text.
func runs(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		start := 0
		for i, b := range text {
			if b-'0' < 10 || (b|0x20)-'a' < 26 {
				continue
			}
			if i > start && !yield(text[start:i]) || b < '\t' {
				return
			}
			start = i + 1
		}
		_ = start == len(text) || yield(text[start:])
	}
}

// A Query is what somebody has typed. It may be words of a subject, or a reference.
type Query struct {
	words      []string
	references [][]byte
	whole      []byte // In capitals.
}

// NewQuery takes any text.
func NewQuery(text string) Query {
	whole := bytes.ToUpper([]byte(strings.TrimSpace(text)))
	return Query{slices.Collect(words(text)), slices.Collect(references(whole)), whole}
}

func (q Query) isInSubject(subject string) bool {
	has := slices.Collect(words(subject))
	return len(q.words) > 0 && !slices.ContainsFunc(q.words, func(word string) bool { return !slices.Contains(has, word) })
}

// isInReceipt also compares the parts that are too short to be references, so HX-4471 does not find PO-4471.
func (q Query) isInReceipt(receipt []byte) bool {
	if len(q.references) == 0 || len(receipt) == 0 {
		return false
	}
	has := slices.Collect(references(receipt))
	lacks := func(wanted []byte) bool {
		return !slices.ContainsFunc(has, func(reference []byte) bool { return bytes.EqualFold(reference, wanted) })
	}
	return !slices.ContainsFunc(q.references, lacks) && bytes.Contains(bytes.ToUpper(receipt), q.whole)
}
