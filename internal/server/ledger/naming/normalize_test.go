package naming

import (
	"math/rand/v2"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

func TestNormalize(t *testing.T) {
	for want, spellings := range map[string][]string{
		"lodging": {" Lodging\t", "ＬＯＤＧＩＮＧ", "\u00a0lodging\u3000", "\ufeff lodging\r\n", "lodg\u00ading", "\u202elodging\ufe0f"},
		"traveller-17": {
			"traveller-17\u200b", "traveller\u201117", "traveller\u201317", "traveller\u221217", "traveller\uff0d17",
			"traveller-17\x00", "trav\x7feller-17", "traveller-\U000e004117", "traveller-17\u3164",
		},
		"two words": {"two  words", "two\twords", "two\r\nwords", "two \u200b words", "two\u2028\u00a0words", "two\u2800words"},
		"o'brien":   {"O'Brien", "O’Brien", "O‘Brien", "OʼBrien", "O`Brien", "O´Brien", "O＇Brien"},
		"café":      {"CAFE\u0301", "cafe\u200d\u0301"},
		"strasse":   {"Straße"},
		"οδόσ":      {"ΟΔΌΣ", "οδός"},
		"tel":       {"℡"},
		"flight":    {"ﬂight"},
		"":          {"", " ", "\u200b \x00"},
		// Unicode 16 made these a capital and an outlined A, long after the names were pinned.
		"\ua7cb\U0001ccd6é": {"\ua7cb\U0001ccd6E\u0301"},
	} {
		for _, s := range append(spellings, want) {
			if got := Normalize(s); got != want {
				t.Errorf("Normalize(%+q) = %+q, want %+q", s, got, want)
			}
		}
	}
}

func TestNormalizeKeepsVisibleDifferences(t *testing.T) {
	spelledBy := map[string]string{}
	for _, s := range []string{"traveller-17", "traveller 17", "traveller17", "traveller_17", "traveller--17", "traveller'17", "travellér-17"} {
		name := Normalize(s)
		if other, ok := spelledBy[name]; ok {
			t.Errorf("%q and %q are both %q", s, other, name)
		}
		spelledBy[name] = s
	}
}

func TestPlainNamesCostNoAllocation(t *testing.T) {
	if n := testing.AllocsPerRun(10, func() { Normalize("room 12/traveller-17") }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

// The lists in normalize.go are written out by hand, and Go's tables are an independent source.
func TestListsMatchUnicodeProperties(t *testing.T) {
	t.Parallel()
	for r := range rune(unicode.MaxRune + 1) {
		var want string
		switch {
		case !unicode.Is(assigned, r):
			continue
		case unicode.Is(unicode.White_Space, r):
			want = "a b"
		case unicode.Is(unicode.Dash, r):
			want = "a-b"
		case unicode.In(r, unicode.Cc, unicode.Cf, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector):
			want = "ab"
		default:
			if unicode.Is(invisible, r) {
				t.Errorf("%U is dropped, but is visible", r)
			}
			continue
		}
		if got := Normalize("a" + string(r) + "b"); got != want {
			t.Errorf("%U between two letters gives %+q, want %+q", r, got, want)
		}
	}
}

// format1Name is the rule by which format 1 stored names. It used the library's tables, of Unicode 15.0.
func format1Name(s string) string {
	s = strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Cherokee, r) {
			return unicode.ToUpper(r)
		}
		return r
	}, cases.Fold().String(norm.NFKD.String(s)))
	return strings.TrimSpace(norm.NFKC.String(s))
}

func checkNormalize(t *testing.T, s string) {
	name := Normalize(s)
	if again := Normalize(name); again != name {
		t.Fatalf("%+q becomes %+q and then %+q", s, name, again)
	}
	if strings.ContainsFunc(s, func(r rune) bool { return !unicode.Is(assigned, r) }) && norm.Version != "15.0.0" {
		return // This build's tables no longer show what format 1 did.
	}
	if old := format1Name(s); Normalize(old) != name {
		t.Fatalf("%+q becomes %+q, but format 1 stored %+q, which becomes %+q", s, name, old, Normalize(old))
	}
}

func TestNormalizeIsIdempotentAndMeetsFormat1(t *testing.T) {
	t.Parallel()
	var changing, marks []rune
	for r := range rune(0x30000) {
		s, otherCase := string(r), unicode.SimpleFold(r)
		checkNormalize(t, s)
		checkNormalize(t, "a"+s+"b")
		if unicode.Is(assigned, r) && unicode.Is(assigned, otherCase) && Normalize(s) != Normalize(string(otherCase)) {
			t.Fatalf("%U and %U stay apart", r, otherCase)
		}
		if Normalize(s) != s {
			changing = append(changing, r)
		}
		if !norm.NFKC.PropertiesString(s).BoundaryBefore() {
			marks = append(marks, r)
		}
	}
	// Trouble comes from neighbours: marks that reorder or compose across something that is dropped.
	awkward := []rune(" \t\x00`´aeΑ가\u1100\u1161\u11a8\u0301\u0316\u0345\u034f\u035c\u200b\u2011\u3164\u0378")
	pools := [][]rune{awkward, awkward, changing, marks}
	rng := rand.New(rand.NewPCG(1, 0))
	for i := range 100_000 {
		var s []rune
		for range 1 + rng.IntN(8) {
			pool := pools[rng.IntN(len(pools))]
			s = append(s, pool[rng.IntN(len(pool))])
			// The library cuts a run of marks after 30.
			for i%20 == 0 && rng.IntN(20) != 0 {
				s = append(s, marks[rng.IntN(len(marks))])
			}
		}
		checkNormalize(t, string(s))
	}
}

func FuzzNormalize(f *testing.F) {
	f.Add("O´Brien \u200b\u0345\u0301")
	f.Add("a" + strings.Repeat("\u0301\u0316", 20))
	f.Fuzz(func(t *testing.T, s string) { checkNormalize(t, strings.ToValidUTF8(s, "")) })
}

func BenchmarkNormalize(b *testing.B) {
	for _, s := range []string{"traveller-17", "Zoë O’Brien"} {
		b.Run(s, func(b *testing.B) {
			for b.Loop() {
				Normalize(s)
			}
		})
	}
}
