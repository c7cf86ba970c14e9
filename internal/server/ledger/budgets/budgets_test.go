package budgets_test

import (
	"math"
	"slices"
	"testing"

	"intentledger/internal/server/ledger/budgets"
	"intentledger/internal/server/ledger/history"
)

func TestASumGoesPastTheHighestAmountAndComesBack(t *testing.T) {
	sum := budgets.SumOf(7)
	for range 5 {
		sum.Add(budgets.SumOf(math.MaxInt64))
	}
	if sum.Shown() != math.MaxInt64 {
		t.Errorf("it is shown as %d", sum.Shown())
	}
	for range 5 {
		sum.Add(budgets.SumOf(-math.MaxInt64))
	}
	if sum != budgets.SumOf(7) {
		t.Errorf("it came back as %v", sum)
	}
}

func TestAnAmountFitsUpToTheLimit(t *testing.T) {
	card := budgets.Account{Limit: budgets.Limit{Amount: 100}, Reserved: budgets.SumOf(30), Spent: budgets.SumOf(20)}
	for _, c := range []struct {
		amount, change int64
		fits           bool
	}{{50, 0, true}, {51, 0, false}, {80, -30, true}, {50, 1, false}, {math.MaxInt64, math.MaxInt64, false}} {
		if card.Allows(c.amount, budgets.SumOf(c.change)) != c.fits {
			t.Errorf("%+v is judged the other way", c)
		}
	}
}

func TestWhatIsChargedToADroppedBudgetCountsOnceItIsSetAgain(t *testing.T) {
	var list budgets.Accounts
	air, card := budgets.Limit{Name: "air", Amount: 5}, budgets.Limit{Name: "card", Amount: 100}
	list.SetLimits([]budgets.Limit{air, card})
	list.SetLimits(nil)
	if len(list) != 0 {
		t.Fatalf("unused accounts stay: %v", list)
	}
	list.Open("card").Spent.Add(budgets.SumOf(40))
	list.SetLimits([]budgets.Limit{air})
	if list.Find("card") != nil || !slices.Equal(list.Limits(), []budgets.Limit{air}) {
		t.Fatalf("the dropped budget shows in %v", list)
	}
	list.SetLimits([]budgets.Limit{card})
	if again := list.Find("card"); !again.Allows(60, budgets.Sum{}) || again.Allows(61, budgets.Sum{}) {
		t.Errorf("it is now %+v", again)
	}
}

func TestAccountsKeepTheirStoredForm(t *testing.T) {
	const stored = "\x01\x04card\x0a\x01\x02\x00\x03\x00\x04"
	want := budgets.Accounts{{
		Limit: budgets.Limit{Name: "card", Amount: 5}, Hidden: true, Holders: 2, Reserved: budgets.SumOf(3), Spent: budgets.SumOf(4),
	}}
	var out history.Codec
	var got budgets.Accounts
	want.Code(&out)
	got.Code(new(history.Decoder([]byte(stored))))
	if string(out.Buf) != stored || !slices.Equal(got, want) {
		t.Errorf("they are stored as %q, and read as %+v", out.Buf, got)
	}
}
