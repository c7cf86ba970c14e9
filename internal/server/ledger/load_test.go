package ledger_test

import (
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"testing"
	"unsafe"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

const (
	opsPerEffect      = 5
	payloadBytes      = 256
	payloadsPerEffect = 4 * payloadBytes
)

// A load makes effects, each in a step of its own: Begin, Decide, Claim, Commit and Finish.
// Three in ten are stays on one calendar. It reuses its commands, and so allocates nothing.
type load struct {
	tb       testing.TB
	answer   bool
	shuffled bool // Stays land all over the calendar, instead of filling it forwards.
	n        int64
	random   *rand.ChaCha8
	payloads [payloadsPerEffect]byte
	fresh    bool // Payloads are drawn for each effect, so that they do not compress.
	step     [32]byte
	kind     [32]byte
	id       [32]byte
	span     v1.Span
	attempt  v1.Attempt
	commands [opsPerEffect]*wire.Command
}

func newLoad(tb testing.TB, env *ledger.Env, answer bool) *load {
	l := &load{tb: tb, answer: answer, random: rand.NewChaCha8([32]byte{}), attempt: v1.Attempt{Task: key.Name, Step: "s", Epoch: 1}}
	payload := func(i int) []byte { return l.payloads[i*payloadBytes:][:payloadBytes] }
	for i, request := range []any{
		&v1.BeginRequest{Task: key.Name, Step: "s", AttemptId: "id"},
		&v1.DecideRequest{Attempt: &l.attempt, Decision: &v1.Decision{Key: "plan", Value: payload(0)}},
		&v1.ClaimRequest{Attempt: &l.attempt, ClaimId: "id", Intent: &v1.Intent{Kind: "k"}, Provider: "hotel", Request: payload(1), Amount: 100},
		&v1.CommitRequest{Attempt: &l.attempt, Token: "t", Receipt: payload(2)},
		&v1.FinishRequest{Attempt: &l.attempt, Result: payload(3)},
	} {
		l.commands[i] = command(tb, request)
	}
	env.Observer = l
	return l
}

func (l *load) AttemptBegan(*ledger.Task, string, uint64, uint32) {}
func (l *load) AttemptEnded(*ledger.Task, string, uint64)         {}
func (l *load) ClaimMoved(_ *ledger.Task, c ledger.ClaimView) {
	l.commands[3].GetOp().GetCommit().Token = c.Token
}

func alias(b []byte) string { return unsafe.String(&b[0], len(b)) }

// run sends the first ops of a new effect.
func (l *load) run(t *ledger.Task, ops int) {
	l.n++
	var id [16]byte
	_, _ = l.random.Read(id[:])
	if hex.Encode(l.id[:], id[:]); l.fresh {
		_, _ = l.random.Read(l.payloads[:])
	}
	begin, claim := l.commands[0].GetOp().GetBegin(), l.commands[2].GetOp().GetClaim()
	l.attempt.Step = alias(strconv.AppendInt(append(l.step[:0], "trip-step-"...), l.n, 10))
	begin.Step, begin.AttemptId, claim.ClaimId = l.attempt.Step, alias(l.id[:]), alias(l.id[:])
	claim.Intent.Kind, claim.Intent.Span = alias(strconv.AppendInt(append(l.kind[:0], "purchase-"...), l.n, 10)), nil
	if l.n%10 < 3 {
		week := l.n
		if l.shuffled {
			week = l.n * 7_919 % 100_000_007
		}
		l.span.From, l.span.To = 8*week, 8*week+3+l.n%3
		claim.Intent.Kind, claim.Intent.Span = "lodging", &l.span
	}
	for _, cmd := range l.commands[:ops] {
		outcome := t.Apply(cmd, 1_800_000_000_000+l.n, l.answer)
		if !outcome.Changed {
			l.tb.Fatalf("%v: %v", cmd, outcome.Result)
		}
	}
}

// grow adds effects, with a flush after each thousand.
func (l *load) grow(t *ledger.Task, effects int, flush func()) {
	for i := range effects {
		if l.run(t, opsPerEffect); i%1000 == 999 {
			flush()
		}
	}
}
