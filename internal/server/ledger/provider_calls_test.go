package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestCallsAreListedAsAStatementShowsThem(t *testing.T) {
	t.Parallel()
	s := newScript(newReplica(t, nil))
	for _, line := range []string{
		"begin s a",
		"claim s/1 X flight provider=air amount=1",
		"claim s/1 P payment provider=bank for=charge amount=300", `commit s/1 P receipt={"ref":"ch_1","id":7}`,
		"claim s/1 F payment provider=bank for=refund key=k amount=80", `commit s/1 F receipt="re_1"`,
		"cancel s/1 F", "finding F CANCELLED amount=20 covers-all",
		"claim s/1 R room provider=bank amount=100", "commit s/1 R receipt=H-1",
		"claim s/1 N room provider=bank amount=150 amends=R", "commit s/1 N receipt=[1]",
	} {
		s.play("%s", line)
	}
	page := &v1.ListCallsResponse{}
	for at := uint64(0); at < s.End(); {
		at = s.ListCalls(page, &v1.ListCallsRequest{Provider: "bank", IdField: "ref"}, at, 50)
	}
	var got []string
	for _, c := range page.Calls {
		got = append(got, fmt.Sprintf("%s %q form %d: %d, total %d, returned %d, sale %s to %s",
			s.ids[c.Token], c.Id, c.ReceiptForm, c.GetAmount(), c.GetTotal(), c.GetReturned(), s.ids[c.Sale], s.ids[c.LastPart]))
	}
	want := []string{
		`P "ch_1" form 3: 300, total 0, returned 200, sale  to F`,
		`F "re_1" form 2: -80, total 0, returned 200, sale P to `,
		`R "H-1" form 1: 100, total 0, returned 0, sale  to N`,
		`N "" form 0: 50, total 150, returned 0, sale R to `,
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestACancellationKeepsItsDateWhenItsSaleIsListedLater(t *testing.T) {
	t.Parallel()
	s := newScript(newReplica(t, nil))
	for _, line := range []string{
		"begin s a",
		"claim s/1 P payment provider=bank for=charge amount=300", "commit s/1 P",
		"cancel s/1 P", "finding P CANCELLED", "finish s/1",
	} {
		s.play("%s", line)
	}
	date := func() int64 {
		page := &v1.ListCallsResponse{}
		s.ListCalls(page, &v1.ListCallsRequest{Provider: "bank"}, 0, 1000)
		return page.Calls[0].CancelledAtMs
	}
	want := date()
	s.play("upkeep later=86400000")
	s.play("report P CONFIRMED amount=350")
	if got := date(); got != want || want == 0 {
		t.Errorf("the cancellation's date has gone from %d to %d", want, got)
	}
}
