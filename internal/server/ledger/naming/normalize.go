// Package naming says when two kinds, subjects or keys are one name. Its results are stored, so none may ever change.
package naming

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

// Normalize returns the one spelling of a kind or subject: case-folded and in NFKC, with single
// spaces between its words, one hyphen, one apostrophe and no invisible characters. It is idempotent.
//
// Stored names are its results, so no result may ever change: a retry would miss its effect. It
// also gives a name that format 1 stored the same result as the text that the name came from.
func Normalize(s string) string {
	if isPlainASCII(s) {
		return strings.ToLower(s)
	}
	// Format 1 took these steps first. Dropping a character before them could reorder the marks
	// around it, where format 1 did not.
	s = mapAssigned(s, decomposeAndFold)
	s = strings.Trim(strings.Map(simplify, s), " ")
	s = acuteAccent.ReplaceAllString(s, "'$1")
	s = spaces.ReplaceAllString(s, " ")
	return mapAssigned(s, norm.NFKC.String)
}

var (
	// Some keyboards make O´Brien easier to type than O'Brien. NFKD turns ´ into a space and a mark.
	acuteAccent = regexp.MustCompile(" \u0301([a-z])")
	spaces      = regexp.MustCompile("  +")
)

// isPlainASCII reports whether s is printable ASCII in which only the case may have to change.
func isPlainASCII(s string) bool {
	for i := range len(s) {
		b := s[i]
		if b > ' ' && b <= '~' && b != '`' {
			continue
		}
		betweenWords := b == ' ' && i > 0 && i < len(s)-1 && s[i-1] != ' '
		if !betweenWords {
			return false
		}
	}
	return true
}

// assigned is the characters of Unicode 15.0. The library's other tables grow with the Go version,
// but Unicode never changes how a character normalizes or folds once it is assigned.
var assigned = rangetable.Assigned("15.0.0")

// mapAssigned applies f to each run of assigned characters, and leaves the others as they are.
func mapAssigned(s string, f func(string) string) string {
	var out strings.Builder
	for {
		i := strings.IndexFunc(s, func(r rune) bool { return !unicode.Is(assigned, r) })
		if i < 0 {
			return out.String() + f(s)
		}
		_, size := utf8.DecodeRuneInString(s[i:])
		out.WriteString(f(s[:i]))
		out.WriteString(s[i : i+size])
		s = s[i+size:]
	}
}

// decomposeAndFold decomposes first, since that can uncover capitals: ℡ is TEL.
func decomposeAndFold(s string) string {
	return cases.Fold().String(norm.NFKD.String(s))
}

// simplify maps a character that is decomposed and folded. It returns -1 to drop one. The lists
// are those of Unicode 15.0, written out so that they cannot grow.
func simplify(r rune) rune {
	switch {
	case strings.ContainsRune(whiteSpace, r):
		return ' '
	case strings.ContainsRune(hyphens, r):
		return '-'
	case strings.ContainsRune(apostrophes, r):
		return '\''
	case unicode.Is(invisible, r):
		return -1
	// Cherokee is the one script that Unicode folds to capitals, and cases.Fold swaps its two cases.
	case 0xab70 <= r && r <= 0xabbf:
		return r - 0xab70 + 0x13a0
	case 0x13f8 <= r && r <= 0x13fd:
		return r - 0x13f8 + 0x13f0
	}
	return r
}

// These leave out the characters that NFKD has already replaced, such as the no-break space.
const (
	// White_Space, and the blank Braille pattern.
	whiteSpace = "\t\n\v\f\r\u0085\u1680\u2028\u2029\u2800"
	// Dash, the modifier minus and the hyphen bullet.
	hyphens = "\u02d7\u058a\u05be\u1400\u1806\u2010\u2012\u2013\u2014\u2015\u2043\u2053\u2212" +
		"\u2e17\u2e1a\u2e3a\u2e3b\u2e40\u2e5d\u301c\u3030\u30a0\U00010ead"
	// The backtick, single quotation marks and primes, and the letters that look like them.
	apostrophes = "`\u02b9\u02bb\u02bc\u02bd\u055a\u05f3\u2018\u2019\u201b\u2032\u2035\ua78c"
)

// invisible is the categories Cc and Cf, and Default_Ignorable_Code_Point.
var invisible = &unicode.RangeTable{
	R16: []unicode.Range16{
		{Lo: 0x0000, Hi: 0x001f, Stride: 1}, // Controls.
		{Lo: 0x007f, Hi: 0x009f, Stride: 1},
		{Lo: 0x00ad, Hi: 0x00ad, Stride: 1}, // The soft hyphen.
		{Lo: 0x034f, Hi: 0x034f, Stride: 1}, // The grapheme joiner.
		{Lo: 0x0600, Hi: 0x0605, Stride: 1}, // Arabic and Syriac formatting.
		{Lo: 0x061c, Hi: 0x061c, Stride: 1},
		{Lo: 0x06dd, Hi: 0x06dd, Stride: 1},
		{Lo: 0x070f, Hi: 0x070f, Stride: 1},
		{Lo: 0x0890, Hi: 0x0891, Stride: 1},
		{Lo: 0x08e2, Hi: 0x08e2, Stride: 1},
		{Lo: 0x115f, Hi: 0x1160, Stride: 1}, // Hangul fillers.
		{Lo: 0x17b4, Hi: 0x17b5, Stride: 1}, // Khmer inherent vowels.
		{Lo: 0x180b, Hi: 0x180f, Stride: 1}, // Mongolian selectors.
		{Lo: 0x200b, Hi: 0x200f, Stride: 1}, // The zero-width space, joiners and direction marks.
		{Lo: 0x202a, Hi: 0x202e, Stride: 1},
		{Lo: 0x2060, Hi: 0x206f, Stride: 1},
		{Lo: 0xfe00, Hi: 0xfe0f, Stride: 1}, // Variation selectors.
		{Lo: 0xfeff, Hi: 0xfeff, Stride: 1}, // The byte order mark.
		{Lo: 0xfff0, Hi: 0xfffb, Stride: 1}, // Annotation.
	},
	R32: []unicode.Range32{
		{Lo: 0x110bd, Hi: 0x110bd, Stride: 1}, // Kaithi number signs.
		{Lo: 0x110cd, Hi: 0x110cd, Stride: 1},
		{Lo: 0x13430, Hi: 0x1343f, Stride: 1}, // Formatting of hieroglyphs, shorthand and music.
		{Lo: 0x1bca0, Hi: 0x1bca3, Stride: 1},
		{Lo: 0x1d173, Hi: 0x1d17a, Stride: 1},
		{Lo: 0xe0000, Hi: 0xe0fff, Stride: 1}, // Tags, and more variation selectors.
	},
	LatinOffset: 3,
}
