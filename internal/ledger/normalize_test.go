package ledger

import (
	"math/rand/v2"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

func TestNormalize(t *testing.T) {
	for in, want := range map[string]string{
		" Lodging\t":          "lodging",
		"ＬＯＤＧＩＮＧ":             "lodging",
		"\u00a0lodging\u3000": "lodging",
		"Straße":              "strasse",
		"CAFE\u0301":          "café",
		"ΟΔΌΣ":                "οδόσ",
		"οδός":                "οδόσ",
		"℡":                   "tel",
		"ﬂight":               "flight",
		"two  words":          "two  words",
	} {
		if got := normalize(in); got != want {
			t.Errorf("normalize(%q) = %q, want %q", in, got, want)
		}
	}
}

func TestNormalizeIsIdempotentAndIgnoresCase(t *testing.T) {
	var tricky []rune
	idempotent := func(s string) {
		if once := normalize(s); normalize(once) != once {
			t.Fatalf("%+q becomes %+q and then %+q", s, once, normalize(once))
		}
	}
	for r := range rune(0x20000) {
		s, other := string(r), string(unicode.SimpleFold(r))
		idempotent(s)
		if normalize(s) != normalize(other) {
			t.Fatalf("%+q and %+q stay apart", s, other)
		}
		if s != other || !norm.NFKD.IsNormalString(s) || unicode.IsMark(r) || unicode.IsSpace(r) {
			tricky = append(tricky, r)
		}
	}
	rng := rand.New(rand.NewPCG(1, 0))
	for range 100_000 {
		idempotent(string([]rune{tricky[rng.IntN(len(tricky))], 0x300 + rng.Int32N(0x70), tricky[rng.IntN(len(tricky))]}))
	}
}
