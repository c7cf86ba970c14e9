package ledger_test

import (
	"slices"
	"strings"
	"testing"
)

func TestACancellationGetsEveryReceiptThatFitsInAMessage(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		receiptBytes int
		lacking      []int
		listed       string
	}{
		{200 << 10, nil, "listed: nothing"},
		{400 << 10, []int{1, 2, 3, 4}, "listed: [A10 COMPENSATED cancel_unproven]"},
	} {
		s, receipt := newScript(newReplica(t, nil)), strings.Repeat("r", c.receiptBytes)
		s.play("begin book a")
		s.play("claim book/1 A0 flight request=original")
		s.play("commit book/1 A0 receipt=%s", receipt)
		for i := 1; i <= 10; i++ {
			s.play("claim book/1 A%d flight request=%[1]d amends=A%d", i, i-1)
			s.play("commit book/1 A%d receipt=%s", i, receipt)
		}
		s.play("cancel book/1 A10")
		chore := s.Claim(s.token("A10"))
		if given := s.run(s.request(words{"finding", "A10", "UNKNOWN", "hands-out"})).GetSettle().Claims[0]; !given.EqualVT(chore) {
			t.Errorf("a chore of %d bytes is handed out as one of %d", chore.SizeVT(), given.SizeVT())
		}
		for i, part := range chore.Amended {
			if lacks := slices.Contains(c.lacking, i); part.ReceiptLeftOut != lacks || (len(part.Receipt) == 0) != lacks {
				t.Errorf("part %d has %d of %d bytes of its receipt, and says that it was left out: %v", i, len(part.Receipt), c.receiptBytes, part.ReceiptLeftOut)
			}
		}
		if len(chore.Amended) != 10 || string(chore.Amended[0].Request) != "original" || chore.SizeVT() > 4<<20 {
			t.Errorf("the chore has %d parts and %d bytes, and the original's request is %q", len(chore.Amended), chore.SizeVT(), chore.Amended[0].Request)
		}
		s.play("finding A10 CANCELLED covers-all")
		if got := s.play("listed"); got != c.listed {
			t.Errorf("got %s, want %s", got, c.listed)
		}
	}
}
