package search

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

func TestAReferenceIsFoundHoweverItIsGrouped(t *testing.T) {
	prose := strings.Repeat("Thank you for booking 12 nights. ", 300)
	for _, c := range []struct {
		receipt, text string
		want          int
	}{
		{`{"id": "123-456-789"}`, "123-456-789", 1},
		{`AB-12-CD`, "ab12cd", 1},
		{`{"pnr": "WXYZ"}`, "WXYZ", 1},
		{`{"pnr": "wxyz"}`, "WXYZ", 1},
		{`Ref 4821 7733 09.`, "4821773309", 1},
		{`4821773309`, "4821 7733 09", 1},
		{`NL91 ABNA 0417 1643 00`, "NL91ABNA0417164300", 1},
		{`{"HX-7": "held"}`, "hx7", 1},
		{`予約番号12345`, "12345", 1},
		{prose + "Code: QX 77", "QX77", 1},
		{`4821 7733 09`, "82177", 0},
		{`4821 7733 09`, "482177", 0},
		{`{"adults": 12, "nights": 34}`, "1234", 0},
		{`{"adults": 12}`, "adults", 0},
		{`NL91 ABNA 0417 1643 00`, "DE91ABNA0417164300", 0},
	} {
		l := &leader{}
		l.setIndex(1)
		l.bookWith(0, "", []byte(c.receipt))
		for _, indexed := range []bool{false, true} {
			if found, _ := l.search(c.text, indexed); len(found) != c.want {
				t.Errorf("%q finds %.40q %d times (with the index: %v)", c.text, c.receipt, len(found), indexed)
			}
		}
	}
}

func TestAnIndexHasATermOfEveryReference(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		parts := make([]string, 1+dice.IntN(8))
		for i := range parts {
			for range 1 + dice.IntN(1<<dice.IntN(5)) {
				parts[i] += string([]rune("ab01é番")[dice.IntN(6)])
			}
		}
		receipt := []byte(strings.Join(parts, []string{" ", "-", " / "}[dice.IntN(3)]))
		first := dice.IntN(len(parts))
		reference := NewQuery(strings.Join(parts[first:first+1+dice.IntN(len(parts)-first)], "")).reference
		terms := receiptTerms(receipt)
		if !hasReference(receipt, reference) || !slices.ContainsFunc(referenceTerms(reference), func(term uint32) bool { return slices.Contains(terms, term) }) {
			t.Fatalf("%q does not find %q", reference, receipt)
		}
	}
}

func TestAnIndexByOlderRulesIsNotUsedUntilItIsBuiltAgain(t *testing.T) {
	l := &leader{}
	l.bookWith(0, "", []byte("123-456-789"))
	l.setIndex(1)
	index := l.feeds.Index(namespace)
	whole := stepFrom(index.Stored()) // As the old rules leave it: they have read the task, and seen no reference.
	whole.Head.Index.Unread = nil
	l.feeds.Judge(nil, whole, 0)
	l.save()
	if NextStep(index, &ledger.Env{Level: wire.StatedLevel - 1}, true) != nil || index.HasAllTasks(Rules) {
		t.Fatal("the index is built again while an older leader may follow, or is used as it is")
	}
	l.tend(nil)
	if found, _ := l.search("123456789", true); len(found) != 1 || !index.HasAllTasks(Rules) {
		t.Errorf("the index finds %v, and is whole: %v", found, index.HasAllTasks(Rules))
	}
}
