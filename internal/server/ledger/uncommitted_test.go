package ledger_test

import (
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

// standingAndFees adds up all the money that GetStanding shows of a small task, and the fees.
func (s *script) standingAndFees() (sum int64) {
	page := s.must(&v1.GetStandingRequest{Task: key.Name}).GetGetStanding()
	for _, total := range slices.Concat(page.TotalsByBudget, page.UncommittedTotals) {
		sum += total.Amount + total.Held
	}
	for _, e := range s.events(1000, false) {
		sum += e.Fee
	}
	return sum
}

func TestWhatStandsHasTheMoneyOfEffectsThatWereNeverCommitted(t *testing.T) {
	t.Parallel()
	for _, tuning := range []*ledger.Tuning{nil, eager} {
		s := newScript(newReplica(t, tuning))
		for _, stage := range []struct {
			lines, state string
			paid         int64
		}{
			{"begin s a; claim s/1 A room amount=2000; release s/1", "IN_DOUBT", 0},
			{"finding A EXISTS", "FOUND", 2000},
			{"begin s b; cancel s/2 A", "CANCELLING", 2000},
			{"finding A CANCELLED; finish s/2", "COMPENSATED", 0},
			{"report A UNDO_FAILED", "DUPLICATE", 2000},
			{"finding A KEPT manual note=written-off", "DUPLICATE", 2000},
			{"begin next c; claim next/1 B room amount=300; commit next/1 B; finish next/1; begin last d", "DUPLICATE", 2300},
			{"finding A CANCELLED manual note=refunded", "COMPENSATED", 300},
		} {
			s.lastAnswer(stage.lines)
			for _, then := range []func(){s.flush, s.reopen, s.flush} {
				state := stateName(s.Claim(s.tokens["A"]).State)
				if state != stage.state || sumOf(s.entries()) != stage.paid || s.standingAndFees() != stage.paid {
					t.Fatalf("after %q it is %s, the entries come to %d and what stands to %d; want %s and %d",
						stage.lines, state, sumOf(s.entries()), s.standingAndFees(), stage.state, stage.paid)
				}
				then()
			}
		}
	}
}

func TestWhatStandsHasAWrittenOffDuplicateFromAnOldArchive(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]func(*script){
		"asked at once": func(*script) {},
		"loaded beside the loop": func(s *script) {
			s.Task = ledger.New(s.env, key)
			s.LoadFrom(s.store)
		},
		"summarized before it is asked": func(s *script) {
			s.lastAnswer("begin early a")
			s.reopen()
		},
	} {
		s := storedTask(t, "written-off-summarized", eager)
		first(s)
		for _, stage := range []struct {
			lines string
			paid  int64
		}{{"get", 2300}, {"begin last a", 2300}, {"finding A CANCELLED manual note=refunded", 300}} {
			s.lastAnswer(stage.lines)
			for _, then := range []func(){s.flush, s.reopen, s.flush} {
				if got := s.standingAndFees(); got != stage.paid {
					t.Errorf("%s, after %q what stands comes to %d; want %d", name, stage.lines, got, stage.paid)
				}
				then()
			}
		}
	}
}
