// Package search finds a namespace's claims by their subjects, keys and receipts, and adds up its entries.
//
// Both work by reading every stored task, a page at a time. Both have a short way. A search asks an index which tasks
// to read (index.go), and sums come from the feed's batches if those cover the period (spending.go).
package search

import (
	"bytes"
	"iter"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"intentledger/internal/server/ledger"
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

// Indexes hold hashes of words and references. So if these rules change, indexes must be built again.

// words are those of a subject or a key: "Ann O'Neil" has ann, o and neil.
func words(subject string) iter.Seq[string] {
	return func(yield func(string) bool) { // With one literal, the caller's loop allocates nothing.
		strings.FieldsFuncSeq(Fold(subject), endsWord)(yield)
	}
}

func endsWord(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsNumber(r) && !unicode.IsMark(r) }

// Only the start of a receipt is searched.
const mostReferences, mostReceiptBytes = 32, 8 << 10

// references yields the parts of a receipt that look like an id, whatever its format. Each is a run of ASCII letters and digits that
// has a digit and four characters, or is five or more capitals. So {"id": "ch_3Nk9", "pnr": "QXJZLM", "nights": 2} has 3Nk9 and QXJZLM.
// A backslash may or may not begin an escape, so \n4471 has both n4471 and 4471.
func references(receipt []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		text := receipt[:min(len(receipt), mostReceiptBytes)]
		if end := slices.IndexFunc(text, isControl); end >= 0 {
			text = text[:end]
		}
		if bytes.IndexByte(text, '\\') < 0 {
			plainReferences(text)(yield)
			return
		}
		slices.Values(referencesWithEscapes(text))(yield)
	}
}

func referencesWithEscapes(text []byte) [][]byte {
	both := slices.AppendSeq(slices.Collect(plainReferences(text)), plainReferences(unescaped(text)))
	slices.SortFunc(both, bytes.Compare)
	return slices.CompactFunc(both, bytes.Equal)
}

// unescaped reads backslashes as JSON does.
func unescaped(text []byte) (plain []byte) {
	for rest := string(text); rest != ""; {
		r, _, tail, err := strconv.UnquoteChar(rest, 0)
		if err != nil { // A backslash that only shields the next character, as in \" and \/.
			rest = rest[1:]
			continue
		}
		plain, rest = utf8.AppendRune(plain, r), tail
	}
	return plain
}

func plainReferences(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		found := 0
		for run := range runs(text) {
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

func isControl(b byte) bool { return b < '\t' }

// runs ends at a control character, since what follows is not text.
func runs(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		start := 0
		for i, b := range text {
			if b-'0' < 10 || (b|0x20)-'a' < 26 {
				continue
			}
			if i > start && !yield(text[start:i]) || isControl(b) {
				return
			}
			start = i + 1
		}
		_ = start == len(text) || yield(text[start:])
	}
}

// A Query is what somebody has typed. It may be words of a subject, a key, or a reference.
type Query struct {
	folded string
	// A key is stored as it was given, and a subject normalized.
	keyWords, subjectWords []string
	// A receipt that has the text has all the numbered references. A word such as ORDER is one only if the receipt has it in capitals.
	numbered, lettered [][]byte
	whole              []byte // In capitals.
}

// NewQuery takes any text.
func NewQuery(text string) Query {
	text = strings.TrimSpace(text)
	q := Query{folded: Fold(text), whole: bytes.ToUpper([]byte(text))}
	q.keyWords, q.subjectWords = slices.Collect(words(text)), slices.Collect(words(ledger.Normalize(text)))
	for reference := range plainReferences(q.whole) {
		if hasDigit(reference) {
			q.numbered = append(q.numbered, reference)
		} else {
			q.lettered = append(q.lettered, reference)
		}
	}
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

// isInReceipt also compares the parts that are too short to be references, so HX-4471 does not find PO-4471.
func (q Query) isInReceipt(receipt []byte) bool {
	if len(q.numbered)+len(q.lettered) == 0 || len(receipt) == 0 {
		return false
	}
	has := slices.Collect(references(receipt))
	lacks := func(wanted []byte) bool {
		return !slices.ContainsFunc(has, func(reference []byte) bool { return bytes.EqualFold(reference, wanted) })
	}
	hasAny := len(q.numbered) > 0 || slices.ContainsFunc(q.lettered, func(wanted []byte) bool { return !lacks(wanted) })
	return hasAny && !slices.ContainsFunc(q.numbered, lacks) &&
		(bytes.Contains(bytes.ToUpper(receipt), q.whole) || bytes.Contains(bytes.ToUpper(unescaped(receipt)), q.whole))
}
