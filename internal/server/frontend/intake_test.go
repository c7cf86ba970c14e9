package frontend

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/duplex"
	"intentledger/internal/server/call"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// The socket's buffer is reused for each message, while the host still holds the earlier ones.
func TestHeldOperationsOutliveTheBufferThatTheyCameIn(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	s, _ := f.upgradeWith("")
	want := map[string]*v1.Op{}
	send := func(task string, request any) {
		op := wire.OpOf(request)
		op.Id = uint64(len(want))
		if err := s.Send(frameOf(op)); err != nil {
			t.Fatal(err)
		}
		op.Id, want[task] = 0, op
		_ = ledger.Prepare(op)
		f.awaitHeld(len(want))
	}
	// A claim grows by its spelling, so some of these cross the limit only once they are prepared.
	for size := call.MostEncodedBytes - 80; size < call.MostEncodedBytes; size += 2 {
		task := fmt.Sprint("t", size)
		send(task, &v1.ClaimRequest{
			Attempt: &v1.Attempt{Task: task, Step: "s"}, ClaimId: "c", Intent: &v1.Intent{Kind: "Lodging"}, Provider: "p", Request: make([]byte, size),
		})
	}
	long := strings.Repeat("n", 200)
	send(long, &v1.BeginRequest{Task: long, Step: "s", AttemptId: "a"})
	send("set", &v1.SetTaskRequest{Task: "set", Budgets: map[string]int64{"usd": 1}})
	send("read", &v1.GetTaskRequest{Task: "read"})

	f.fake.mu.Lock()
	defer f.fake.mu.Unlock()
	for c := range f.fake.held {
		if got := c.Decoded().GetOp(); !got.EqualVT(want[got.Task()]) {
			t.Errorf("the operation for %.20q has changed", got.Task())
		}
	}
}

func TestAHeldRenewalOutlivesThoseThatAreReused(t *testing.T) {
	f := start(t, setup{answer: func(c *wire.Command) *wire.Reply {
		if c.GetOp().GetRenew().Attempts[0].Task == "held" {
			return nil
		}
		return &wire.Reply{Result: &v1.Result{Response: &v1.Result_Renew{Renew: &v1.RenewResponse{}}}}
	}})
	s, _ := f.upgradeWith("")
	renew := func(id uint64, task string) *v1.Op {
		op := wire.OpOf(&v1.RenewRequest{Attempts: []*v1.Attempt{{Task: task, Step: "s", Epoch: id + 1}, {Task: task, Step: "t", Epoch: 1}}})
		op.Id = id
		return op
	}
	const pairs = 50
	for id := range uint64(pairs) {
		if err := s.Send(frameOf(renew(id, "held"), renew(pairs+id, "answered"))); err != nil {
			t.Fatal(err)
		}
		f.awaitHeld(int(id) + 1)
	}

	f.fake.mu.Lock()
	defer f.fake.mu.Unlock()
	epochs := map[uint64]bool{}
	for c := range f.fake.held {
		got := c.Command.GetOp().GetRenew()
		if epochs[got.Attempts[0].Epoch] = true; !got.EqualVT(renew(got.Attempts[0].Epoch-1, "held").GetRenew()) {
			t.Errorf("a renewal has become %v", got)
		}
	}
	if len(epochs) != pairs {
		t.Errorf("%d renewals share %d commands", pairs, len(epochs))
	}
}

func TestUnknownFieldsOfAnUpgradedStreamAreDropped(t *testing.T) {
	seen := make(chan *v1.Op, 1)
	f := start(t, setup{answer: func(c *wire.Command) *wire.Reply {
		seen <- c.GetOp()
		return nil
	}})
	s, _ := f.upgradeWith("")
	sent := claim(0, 0)
	sent.GetClaim().Intent.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 99, protowire.BytesType), "newer"))
	if err := s.Send(frameOf(sent)); err != nil {
		t.Fatal(err)
	}
	if got := <-seen; !got.EqualVT(claim(0, 0)) {
		t.Fatalf("the host got %v", got)
	}
}

func TestOnlyOperationsCountTowardsTheLimitOfAMessage(t *testing.T) {
	var found census
	frame := frameOf(claim(1, 0), commit(2, 0), read(3))
	if err := found.check(frame[duplex.HeaderBytes:], exchangeShape); err != nil || found.outerMessages != 3 {
		t.Fatalf("counted %d operations: %v", found.outerMessages, err)
	}
}
