package ledger_test

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
)

// A heavyTrip is large in each way that a request can multiply.
type heavyTrip struct {
	*replica
	seats, rooms, scans []string // Tokens. The scans have large payloads.
	amended             string   // It has had every amendment that it may.
	payer, retry        *v1.Attempt
	claims              int
}

const heavySeats, heavyScans = 20_000, 30

func many[T any](n int, one func(i int) T) []T {
	list := make([]T, n)
	for i := range list {
		list[i] = one(i)
	}
	return list
}

func numbered(kind string, i int) *v1.Intent { return &v1.Intent{Kind: kind, Subject: fmt.Sprint(i)} }

func aCharge() *v1.Terms { return &v1.Terms{Purpose: v1.Purpose_PURPOSE_CHARGE, Currency: "usd"} }

func (h *heavyTrip) book(a *v1.Attempt, r *v1.ClaimRequest, receipt []byte) string {
	h.claims++
	r.Attempt, r.ClaimId, r.Provider, r.Seq = a, fmt.Sprint(h.claims), "p", uint64(h.claims)
	token := h.must(r).GetClaim().Claim.Token
	h.must(&v1.CommitRequest{Attempt: a, Token: token, Receipt: receipt})
	if h.claims%500 == 0 {
		h.flush()
	}
	return token
}

func newHeavyTrip(t *testing.T) *heavyTrip {
	h := &heavyTrip{replica: newReplica(t, nil)}
	a := h.begin("seats", "first").Attempt
	h.seats = many(heavySeats, func(i int) string { return h.book(a, &v1.ClaimRequest{Intent: numbered("seat", i)}, nil) })
	a = h.begin("others", "first").Attempt
	h.rooms = many(limits.MaxNeeds, func(i int) string { return h.book(a, &v1.ClaimRequest{Intent: numbered("room", i)}, nil) })
	h.scans = many(heavyScans, func(i int) string {
		return h.book(a, &v1.ClaimRequest{Intent: numbered("scan", i)}, bytes.Repeat([]byte{byte(i)}, limits.MaxPayloadBytes))
	})
	h.amended = h.book(a, &v1.ClaimRequest{Intent: numbered("car", 0)}, nil)
	for i := range limits.MaxAmendments {
		follows := &v1.Follows{Token: h.amended, How: v1.Succession_SUCCESSION_AMEND}
		h.amended = h.book(a, &v1.ClaimRequest{Intent: numbered("car", 0), Follows: follows, Request: fmt.Append(nil, i)}, make([]byte, 100<<10))
	}
	h.must(&v1.FinishRequest{Attempt: a})
	h.payer, h.retry = h.begin("pay", "first").Attempt, h.begin("seats", "second").Attempt
	h.reopen()
	return h
}

// longViews joins as many views as a request may, each as long as a view may be.
func longViews(number func(view, place int) int) string {
	return strings.Join(many(1024, func(view int) string {
		return "9." + strings.Join(many(256, func(place int) string { return fmt.Sprintf("%x", number(view, place)) }), ".")
	}), ",")
}

func fullTurn(a *v1.Attempt, seen string, claim func(i int) *v1.ClaimRequest) *v1.CheckTurnRequest {
	return &v1.CheckTurnRequest{Attempt: a, Seen: seen, Calls: many(limits.MaxTurnCalls, func(i int) *v1.TurnCall {
		r := claim(i)
		r.Provider = "p"
		return &v1.TurnCall{Id: fmt.Sprint(i), Claim: r}
	})}
}

func fullGroup(a *v1.Attempt, claim func(i int) *v1.ClaimRequest) *v1.ClaimAllRequest {
	return &v1.ClaimAllRequest{Claims: many(limits.MaxGroupClaims, func(i int) *v1.ClaimRequest {
		r := claim(i)
		r.Attempt, r.Provider, r.ClaimId = a, "p", fmt.Sprint(r.Intent.Kind, i)
		if i == limits.MaxGroupClaims-1 {
			r.Budget = "unknown" // So that all are judged, and none is granted.
		}
		return r
	})}
}

// requests has, within the limits, the costliest ones that are known. None changes the trip's effects.
func (h *heavyTrip) requests() map[string]any {
	needing := func(need *v1.Need) func(int) *v1.ClaimRequest {
		return func(i int) *v1.ClaimRequest {
			return &v1.ClaimRequest{Intent: numbered("payment", i), Amount: 5, Terms: aCharge(), Needs: []*v1.Need{need.CloneVT()}}
		}
	}
	oneRoom := needing(&v1.Need{Token: h.rooms[0]})
	failedBefore := func(failed func(i int) *v1.CallOutcome, success func(i int) string) *v1.FinishRequest {
		const half = limits.MaxCallOutcomes / 2
		later := many(half, func(i int) *v1.CallOutcome { return &v1.CallOutcome{End: v1.CallEnd_CALL_END_KEPT, Token: success(i)} })
		return &v1.FinishRequest{Attempt: h.payer, Calls: append(many(half, failed), later...)}
	}
	firstCar := h.list(heavySeats+limits.MaxNeeds+heavyScans, 1).Effects[0].Claim.Token
	return map[string]any{
		"a turn on two long views by turns": fullTurn(h.payer, longViews(func(view, place int) int { return 1<<20 + 300*(view%2) + place }), oneRoom),
		"a turn on views that all differ":   fullTurn(h.payer, longViews(func(view, place int) int { return 1<<20 + 256*view + place }), oneRoom),
		"a turn that needs all rooms":       fullTurn(h.payer, "", needing(&v1.Need{Intent: &v1.Intent{Kind: "room"}})),
		"a turn that needs large effects":   fullTurn(h.payer, "", needing(&v1.Need{Intent: &v1.Intent{Kind: "scan"}})),
		"a turn that meets large effects": fullTurn(h.payer, "", func(i int) *v1.ClaimRequest {
			return &v1.ClaimRequest{Intent: numbered("scan", i%heavyScans)}
		}),
		"a turn that overlaps large effects": fullTurn(h.payer, "", func(i int) *v1.ClaimRequest {
			return &v1.ClaimRequest{Intent: &v1.Intent{Kind: "scan", Subject: fmt.Sprint(i % heavyScans), Span: &v1.Span{To: 1}}}
		}),
		"a turn that meets a long chain": fullTurn(h.payer, "", func(i int) *v1.ClaimRequest {
			return &v1.ClaimRequest{Intent: numbered("car", 0), Request: fmt.Appendf(nil, `{"n":%d,"pad":"%030000d"}`, i, 0)}
		}),
		"a turn of charges by a retry that owes all seats": fullTurn(h.retry, "", func(i int) *v1.ClaimRequest {
			if i%2 == 0 {
				return &v1.ClaimRequest{Intent: numbered("seat", heavySeats-i-1)}
			}
			return &v1.ClaimRequest{Intent: numbered("payment", i), Amount: 5, Terms: aCharge()}
		}),
		"a turn that names many spellings": fullTurn(h.payer, "", func(i int) *v1.ClaimRequest {
			beside := many(200, func(j int) *v1.PlannedClaim {
				return &v1.PlannedClaim{Intent: &v1.Intent{Kind: "children's seat", Subject: fmt.Sprint("o'neill ", i, " ", j)}}
			})
			return &v1.ClaimRequest{Intent: numbered("mail", i), Dry: &v1.DryRun{Beside: beside}}
		}),
		"a turn that cancels and keeps": &v1.CheckTurnRequest{Attempt: h.retry, Calls: many(limits.MaxTurnCalls, func(i int) *v1.TurnCall {
			return []*v1.TurnCall{{Cancel: h.seats[i]}, {Keep: h.amended}, {Claim: &v1.ClaimRequest{Provider: "p", Intent: numbered("seat", -i)}}}[i*3/limits.MaxTurnCalls]
		})},
		"a group on long views": fullGroup(h.payer, func(i int) *v1.ClaimRequest {
			r := oneRoom(i)
			r.Seen = longViews(func(view, place int) int { return 1<<20 + i + 256*view + place })[:40*(2+7*256)-1]
			return r
		}),
		"a group with many decisions": fullGroup(h.payer, func(i int) *v1.ClaimRequest {
			return &v1.ClaimRequest{Intent: numbered("mail", i), Decisions: many(100, func(j int) *v1.Decision { return &v1.Decision{Key: fmt.Sprint(i, j)} })}
		}),
		"a claim that needs a long chain many times": &v1.ClaimRequest{
			Attempt: h.payer, ClaimId: "chain", Provider: "p", Intent: numbered("payment", 0), Terms: aCharge(), Dry: &v1.DryRun{},
			Needs: many(limits.MaxNeeds, func(int) *v1.Need { return &v1.Need{Token: firstCar} }),
		},
		"a finish that requires seats many times": &v1.FinishRequest{Attempt: h.payer, Requires: many(limits.MaxRequires, func(i int) *v1.Intent {
			return &v1.Intent{Kind: []string{"none", "seat"}[min(i, 1)], Span: &v1.Span{From: int64(i), To: 1 << 40}}
		})},
		"a finish after many failures": failedBefore(func(i int) *v1.CallOutcome {
			return &v1.CallOutcome{End: v1.CallEnd_CALL_END_FAILED, Intent: numbered("room", -1-i), InTheWay: h.seats[:limits.MaxRefusalClaims]}
		}, func(i int) string { return h.rooms[i] }),
		"a finish after many failures beside a long chain": failedBefore(func(i int) *v1.CallOutcome {
			return &v1.CallOutcome{End: v1.CallEnd_CALL_END_FAILED, Intent: numbered("car", -1-i)}
		}, func(int) string { return firstCar }),
		"a finish after many failed cancels of a long chain": failedBefore(func(int) *v1.CallOutcome {
			return &v1.CallOutcome{End: v1.CallEnd_CALL_END_CANCEL_FAILED, Token: firstCar}
		}, func(i int) string { return h.rooms[i] }),
		"a finish after many failures with much in their way": failedBefore(func(i int) *v1.CallOutcome {
			return &v1.CallOutcome{End: v1.CallEnd_CALL_END_FAILED, Intent: []*v1.Intent{{Kind: "none"}, {Kind: "room"}}[min(i, 1)], InTheWay: h.rooms[:1]}
		}, func(int) string { return h.rooms[0] }),
		"a repeated begin that inherits all seats": &v1.BeginRequest{Task: key.Name, Step: "seats", AttemptId: "second", Resumes: longViews(func(view, place int) int { return 1<<20 + 256*view + place })},
		"the longest list":                         &v1.ListEffectsRequest{Task: key.Name, Limit: limits.MaxListLimit},
		"what stands":                              &v1.GetStandingRequest{Task: key.Name},
		"the task":                                 &v1.GetTaskRequest{Task: key.Name},
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano())
}

// This test cannot be parallel, since it counts all of the process's time. The slowest request takes about a tenth of its limit.
func TestNoRequestWithinTheLimitsSticksTheLoopOrFillsMemory(t *testing.T) {
	const mostTime, mostVisits, mostRead, mostAnswered = 3 * time.Second, 3_000_000, 300 << 20, 4 << 20
	h := newHeavyTrip(t)
	for name, request := range h.requests() {
		t.Run(name, func(t *testing.T) {
			took, visits, read := -processorTime(), -h.env.Visits(), -h.store.readBytes
			result := h.run(request)
			took, visits, read = took+processorTime(), visits+h.env.Visits(), read+h.store.readBytes
			t.Logf("%v, %d visits, %d MiB read, an answer of %d KiB. %.70s", took, visits, read>>20, result.SizeVT()>>10, result.GetError().GetMessage())
			if took > mostTime || visits > mostVisits || read > mostRead || result.SizeVT() > mostAnswered {
				t.Error("that is too much")
			}
		})
	}
}

func TestATurnMayNeedAsMuchAsItsLimitAndNoMore(t *testing.T) {
	t.Parallel()
	h := &heavyTrip{replica: newReplica(t, nil)}
	a := h.begin("s", "a").Attempt
	for i := range limits.MaxNeeds {
		h.book(a, &v1.ClaimRequest{Intent: numbered("seat", i)}, nil)
	}
	turn := fullTurn(a, "", func(i int) *v1.ClaimRequest {
		return &v1.ClaimRequest{Intent: numbered("payment", i), Terms: aCharge(), Needs: []*v1.Need{{Intent: &v1.Intent{Kind: "seat"}}}}
	})
	const fitting = ledger.MaxTurnNeeds / limits.MaxNeeds
	turn.Calls = turn.Calls[:fitting+1]
	if failure := h.run(turn).GetError(); !strings.Contains(failure.GetMessage(), "send fewer") {
		t.Errorf("a turn past the limit fails with %v", failure)
	}
	turn.Calls = turn.Calls[:fitting]
	if answer := h.must(turn).GetCheckTurn(); !answer.Passes || len(answer.Verdicts[fitting-1].Answer.Needs) != limits.MaxNeeds {
		t.Error("a turn at the limit is not shown all that it needs")
	}
}

func TestAClaimThatIsPricedOnEffectsButNeedsNoneIsStale(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	claim := &v1.ClaimRequest{Attempt: r.begin("s", "a").Attempt, ClaimId: "c", Provider: "p", Intent: numbered("payment", 0), PricedOn: []*v1.Priced{{Token: "T"}}}
	if answer := verdict(r.run(claim)); answer != "STALE" {
		t.Errorf("it is %s", answer)
	}
}
