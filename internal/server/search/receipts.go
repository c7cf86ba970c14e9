package search

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Providers and people group a reference as they like, and nothing tells one from another word. So a receipt has a
// reference if some of its words in a row spell it: "4821 7733 09" has 4821773309 and 773309, but not 82177.

// phrasesOf returns a receipt's folded words, in the groups that may spell one reference. A quote or a line's end closes a group.
// A backslash may or may not begin an escape, so \n4471 has both n4471 and 4471.
func phrasesOf(receipt []byte) (phrases [][]string) {
	if end := slices.IndexFunc(receipt, func(b byte) bool { return b < '\t' }); end >= 0 { // What follows is not text.
		receipt = receipt[:end]
	}
	readings := []string{string(fieldName.ReplaceAllLiteral(receipt, []byte(`"`)))}
	if bytes.IndexByte(receipt, '\\') >= 0 {
		readings = append(readings, unescaped(readings[0]))
	}
	for _, text := range readings {
		for phrase := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == '"' || r == '\n' }) {
			var group []string
			for word := range words(phrase) {
				group = appendByScript(group, word)
			}
			phrases = append(phrases, group)
		}
	}
	return phrases
}

// fieldName is one of JSON. Every receipt of a provider has the same, so they find nothing.
var fieldName = regexp.MustCompile(`"[a-z][a-zA-Z_]*"\s*:`)

// appendByScript parts ASCII from the rest, since Chinese and Japanese put no space before a number.
func appendByScript(group []string, word string) []string {
	start := 0
	for i := 1; i < len(word); i++ {
		if (word[i] < utf8.RuneSelf) != (word[i-1] < utf8.RuneSelf) {
			group, start = append(group, word[start:i]), i
		}
	}
	return append(group, word[start:])
}

// unescaped reads backslashes as JSON does.
func unescaped(text string) string {
	var plain []byte
	for text != "" {
		r, _, tail, err := strconv.UnquoteChar(text, 0)
		if err != nil { // A backslash that only shields the next character, as in \" and \/.
			text = text[1:]
			continue
		}
		plain, text = utf8.AppendRune(plain, r), tail
	}
	return string(plain)
}

func hasReference(receipt []byte, reference string) bool {
	if reference == "" {
		return false
	}
	for _, phrase := range phrasesOf(receipt) {
		for first := range phrase {
			if beginsBySpelling(phrase[first:], reference) {
				return true
			}
		}
	}
	return false
}

func beginsBySpelling(phrase []string, reference string) bool {
	for _, word := range phrase {
		rest, fits := strings.CutPrefix(reference, word)
		if !fits || rest == "" {
			return fits
		}
		reference = rest
	}
	return false
}

const (
	// A reference of several words has its last bytes as its term, so a word adds only a few terms however many come before it.
	tailBytes = 12
	// A leader indexes no more of a receipt. A longer one gets unindexedTerm, and every search reads its task.
	mostIndexedBytes, mostReceiptTerms = 8 << 10, 1024
)

// unindexedTerm is no word's, short of a collision.
var unindexedTerm = termOf(" ")

// receiptTerms has one of the referenceTerms of each reference that the receipt has.
func receiptTerms(receipt []byte) (terms []uint32) {
	for _, phrase := range phrasesOf(receipt[:min(len(receipt), mostIndexedBytes)]) {
		for last, spelled := range phrase {
			terms = append(terms, termOf(spelled))
			for first := last - 1; first >= 0; first-- {
				spelled = phrase[first] + spelled
				if terms = append(terms, termOf(tailOf(spelled))); len(spelled) >= tailBytes {
					break
				}
			}
		}
	}
	if len(receipt) > mostIndexedBytes || len(terms) > mostReceiptTerms {
		terms = append(terms[:min(len(terms), mostReceiptTerms)], unindexedTerm)
	}
	slices.Sort(terms)
	return slices.Compact(terms)
}

func referenceTerms(reference string) []uint32 {
	if reference == "" {
		return nil
	}
	return slices.Compact([]uint32{termOf(reference), termOf(tailOf(reference)), unindexedTerm})
}

func tailOf(text string) string { return text[max(len(text)-tailBytes, 0):] }
