package checks_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/client/checks"
	"intentledger/client/internal/ready"
)

var errDown = errors.New("503")

func searching(found bool, err error) checks.Search {
	return func(context.Context, *client.Claim) ([]byte, bool, error) { return []byte("receipt"), found, err }
}

func undoing(err error) checks.Func {
	return checks.Cancel(func(context.Context, *client.Claim) (int64, error) { return 7, err })
}

func TestEachKindGivesOnlyItsOwnAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		check checks.Func
		want  v1.Outcome
		err   error
	}{
		"fencing hit":      {checks.Fencing(searching(true, nil)), client.Exists, nil},
		"fencing miss":     {checks.Fencing(searching(false, nil)), client.Barred, nil},
		"fencing failure":  {checks.Fencing(searching(false, errDown)), client.Unknown, errDown},
		"lookup miss":      {checks.Lookup(searching(false, nil)), client.Absent, nil},
		"lookup failure":   {checks.Lookup(searching(false, checks.ErrBarred)), client.Unknown, checks.ErrBarred},
		"lookup throttled": {checks.Lookup(searching(false, fmt.Errorf("429: %w", checks.ErrThrottled))), client.Throttled, nil},
		"opaque":           {checks.Opaque, client.Unknown, nil},
		"cancelled":        {undoing(nil), client.Cancelled, nil},
		"kept":             {undoing(checks.ErrKept), client.Kept, nil},
		"voided":           {undoing(checks.ErrEnded), client.Ended, nil},
		"cancel failure":   {undoing(errDown), client.Unknown, errDown},
	} {
		f, err := c.check(t.Context(), &client.Claim{})
		if f.Outcome != c.want || !errors.Is(err, c.err) || (f.Receipt != nil) != (c.want == client.Exists) || (f.Amount != nil) != (c.want == client.Cancelled) {
			t.Errorf("%s: got %+v, %v; want %v, %v", name, f, err, c.want, c.err)
		}
	}
}

func TestRepeatsStopBeforeTheKeyExpires(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		lifetime, age time.Duration
		answer        error
		search        checks.Search
		repeats       bool
		want          v1.Outcome
	}{
		"fresh":                       {day, time.Minute, nil, nil, true, client.Exists},
		"stored refusal":              {day, time.Minute, checks.ErrBarred, nil, true, client.Barred},
		"stored error":                {day, time.Minute, errDown, nil, true, client.Unknown},
		"stored error, and found":     {day, time.Minute, errDown, searching(true, nil), true, client.Exists},
		"stored error, and not found": {day, time.Minute, errDown, searching(false, nil), true, client.Unknown},
		"throttled":                   {day, time.Minute, checks.ErrThrottled, searching(true, nil), true, client.Throttled},
		"before the margin":           {day, 21 * time.Hour, nil, nil, true, client.Exists},
		"in the margin":               {day, 22 * time.Hour, nil, nil, false, client.Unknown},
		"old and found":               {day, 2 * day, nil, searching(true, nil), false, client.Exists},
		"old and not found":           {day, 2 * day, nil, searching(false, nil), false, client.Unknown},
		"from the future":             {day, -day, nil, nil, false, client.Unknown},
		"no lifetime":                 {0, -time.Minute, nil, nil, false, client.Unknown},
	} {
		began := time.Now()
		claimed, repeated := began.Add(-c.age), false
		p := checks.Idempotent{KeyLifetime: c.lifetime, Search: c.search, Repeat: func(ctx context.Context, _ *client.Claim) ([]byte, error) {
			repeated = true
			if end, ok := ctx.Deadline(); !ok || end.After(claimed.Add(c.lifetime*9/10+time.Since(began))) {
				t.Errorf("%s: the repeat may run until %v", name, end)
			}
			return nil, c.answer
		}}
		if f, _ := p.Check(t.Context(), &client.Claim{ClaimedAtMs: claimed.UnixMilli()}); f.Outcome != c.want || repeated != c.repeats {
			t.Errorf("%s: got %v, repeated %v; want %v, %v", name, f.Outcome, repeated, c.want, c.repeats)
		}
	}
}

func TestAVoidClaimIsNeverRepeated(t *testing.T) {
	p := checks.Idempotent{KeyLifetime: time.Hour, Repeat: func(context.Context, *client.Claim) ([]byte, error) {
		t.Error("the recheck made the call")
		return nil, nil
	}}
	claim := &client.Claim{State: v1.ClaimState_CLAIM_STATE_VOID, ClaimedAtMs: time.Now().UnixMilli()}
	if f, _ := p.Check(t.Context(), claim); f.Outcome != client.Unknown {
		t.Errorf("got %v", f.Outcome)
	}
}

func TestReadyChecksGiveTheKind(t *testing.T) {
	search := searching(true, nil)
	for name, c := range map[string]struct {
		check checks.Func
		kind  ready.Kind
	}{
		"idempotent":           {checks.Idempotent{KeyLifetime: time.Hour}.Check, ready.Repeating},
		"idempotent's pointer": {new(checks.Idempotent).Check, ready.Repeating},
		"fencing":              {checks.Fencing(search), ready.Fencing},
		"lookup":               {checks.Lookup(search), ready.Other},
		"opaque":               {checks.Opaque, ready.Other},
		"none":                 {nil, ready.Other},
	} {
		if got := ready.KindOf(c.check); got != c.kind {
			t.Errorf("%s: got kind %v", name, got)
		}
	}
}

func TestOnlyASearchThatSaysSoConfirms(t *testing.T) {
	for answer, confirmed := range map[error]bool{nil: false, checks.ErrConfirmed: true} {
		f, err := checks.Lookup(searching(true, answer))(t.Context(), &client.Claim{Pending: true})
		if err != nil || f.Outcome != client.Exists || f.Pending || f.Confirmed != confirmed {
			t.Errorf("%v: got %+v, %v", answer, f, err)
		}
	}
}

func TestAClaimThatLacksItsAmountOrRequestIsNotRepeated(t *testing.T) {
	now := time.Now().UnixMilli()
	provider := checks.Idempotent{KeyLifetime: time.Hour, Repeat: func(context.Context, *client.Claim) ([]byte, error) { return nil, nil }}
	for claim, want := range map[*client.Claim]v1.Outcome{
		{ClaimedAtMs: now}:                       client.Exists,
		{ClaimedAtMs: now, AmountUnknown: true}:  client.Unknown,
		{ClaimedAtMs: now, RequestUnknown: true}: client.Unknown,
	} {
		if f, _ := provider.Check(t.Context(), claim); f.Outcome != want {
			t.Errorf("%v: got %v, want %v", claim, f.Outcome, want)
		}
	}
}
