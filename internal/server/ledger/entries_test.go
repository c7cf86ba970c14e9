package ledger_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// existing adds up the claims whose effects are known to exist, and the fees.
func (s *script) existing() (sum int64) {
	counted := map[string]bool{}
	for _, e := range s.events(1000, false) {
		if sum += e.Fee; e.Claim == nil || counted[e.Claim.Token] {
			continue
		}
		c := s.Claim(e.Claim.Token)
		counted[c.Token] = true
		switch stateName(c.State) {
		case "CLAIMED", "IN_DOUBT", "VOID", "COMPENSATED", "AMENDED":
		default:
			switch purpose := c.Part.GetPurpose(); {
			case c.CommitSeq != 0 || c.Follows.GetHow() != v1.Succession_SUCCESSION_AMEND:
				sum += c.Amount
			case c.State != v1.ClaimState_CLAIM_STATE_DUPLICATE: // A follow-up that is FOUND counts once it is adopted.
			case purpose == v1.Purpose_PURPOSE_UNSPECIFIED: // What it moved is a guess, which guesses.txt pins.
				sum += sumOf(slices.DeleteFunc(s.entries(), func(e *v1.Entry) bool { return e.Token != c.Token }))
			case purpose == v1.Purpose_PURPOSE_REFUND:
				sum -= c.Part.Amount
			case purpose == v1.Purpose_PURPOSE_ADD || purpose == v1.Purpose_PURPOSE_CAPTURE:
				sum += c.Part.Amount
			}
		}
	}
	return sum
}

func sumOf(entries []*v1.Entry) (sum int64) {
	for _, e := range entries {
		sum += e.Paid + e.Held
	}
	return sum
}

// The commands are careless, and mix stated and guessed parts. Each run begins with a task from before entries.
func TestEntriesNeverChangeAndAddUpAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	openings := 0
	for seed := range uint64(66) {
		openings += entriesAcrossAnUpgrade(t, seed)
	}
	if openings < 60 {
		t.Errorf("only %d entries were from before the upgrade", openings)
	}
}

func entriesAcrossAnUpgrade(t *testing.T, seed uint64) (openings int) {
	s := storedTask(t, fmt.Sprint("careless-", seed%3), eager)
	g := &looseTrip{Rand: rand.New(rand.NewPCG(seed, 44)), epochs: map[string]int{}, ids: slices.Sorted(maps.Keys(s.tokens)), steps: map[string]string{}}
	var log []string
	var listed []*v1.Entry
	for n := 150; n < 450; n++ {
		line := g.next(n)
		answer := s.play("%s", line)
		g.hear(n, line, answer, s)
		if log = append(log, line+" => "+answer); n%10 != 0 {
			continue
		}
		s.reopen()
		entries := s.entries()
		if len(entries) < len(listed) || !slices.EqualFunc(listed, entries[:len(listed)], (*v1.Entry).EqualVT) || sumOf(entries) != s.existing() {
			t.Fatalf("seed %d: the entries come to %d and the claims to %d, or an entry has changed\n%s\n%s", seed, sumOf(entries), s.existing(), strings.Join(log, "\n"), s.play("entries"))
		}
		if sumOf(entries) != s.standingAndFees() {
			t.Fatalf("seed %d: the entries come to %d and what stands to %d\n%s", seed, sumOf(entries), s.standingAndFees(), strings.Join(log, "\n"))
		}
		listed = entries
	}
	return len(slices.DeleteFunc(listed, func(e *v1.Entry) bool { return e.Source != v1.Source_SOURCE_OPENING }))
}

func TestTheEntriesOfStoredTasksAddUpToWhatTheyHad(t *testing.T) {
	t.Parallel()
	files, _ := filepath.Glob("testdata/old/*.txt")
	var total int64
	for _, file := range files {
		if s := storedTask(t, strings.TrimSuffix(filepath.Base(file), ".txt"), nil); !s.Shrunk() {
			if total += s.existing(); sumOf(s.entries()) != s.existing() {
				t.Errorf("%s: the entries come to %d, and the claims to %d", file, sumOf(s.entries()), s.existing())
			}
		}
	}
	if total == 0 {
		t.Errorf("none of %d stored tasks has any money", len(files))
	}
}

func TestOnlyAWholeListHasTotalsByKind(t *testing.T) {
	t.Parallel()
	s := newScript(newReplica(t, nil))
	s.lastAnswer("begin s a; claim s/1 A room subject=a amount=1; commit s/1 A; claim s/1 B room subject=b amount=2; commit s/1 B")
	for after, want := range []int{1, 0} {
		page := s.must(&v1.GetStandingRequest{Task: key.Name, AfterSeq: uint64(after)}).GetGetStanding()
		if len(page.Totals) != want || len(page.TotalsByBudget) != 1 {
			t.Errorf("the page after %d has the totals %v, and by budget %v", after, page.Totals, page.TotalsByBudget)
		}
	}
}

func TestTermsThatMakeNoSenseAreRefusedByName(t *testing.T) {
	t.Parallel()
	for line, field := range map[string]string{
		"claim s/1 X payment for=refund amount=1":               "terms.key",
		"claim s/1 X payment for=charge key=k":                  "terms.key",
		"claim s/1 X payment for=cancel":                        "terms.purpose",
		"claim s/1 X payment for=refund key=k amount=-1":        "amount",
		"claim s/1 X payment for=release amount=1":              "amount",
		"claim s/1 X payment for=hold rest":                     "terms.releases_rest",
		"claim s/1 X payment for=capture amends=P":              "follows",
		"claim s/1 X payment cur=" + strings.Repeat("x", 33):    "terms.currency",
		"group s/1 X payment for=capture":                       "claims[0].terms.purpose",
		"group s/1 X a budget=b cur=usd + Y b budget=b cur=eur": "claims[1].terms.currency",
		"report P CONFIRMED for=charge amount=1":                "terms.purpose",
		"report P CONFIRMED for=capture amount=1":               "terms.key",
		"report P UNDO_FAILED for=refund key=k":                 "outcome",
	} {
		requireInvalid(t, wire.OpOf(newScript(newReplica(t, nil)).request(strings.Fields(line))), field+" ")
	}
}
