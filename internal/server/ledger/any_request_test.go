package ledger_test

import (
	"flag"
	"fmt"
	"runtime/debug"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/rigs/anyrequest"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

var (
	firstRequestSeed = flag.Uint64("request-seed", 0, "the first seed of random requests")
	requestSeeds     = flag.Uint64("request-seeds", 300, "how many seeds of random requests to run")
)

// anyCommand returns nil for a request that the front door refuses, or that is for no one task.
func anyCommand(s *anyrequest.Source) *wire.Command {
	if s.IntN(12) == 0 {
		return anyReview(s)
	}
	op := new(v1.Op)
	kinds := op.ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	kind := kinds.Get(s.IntN(kinds.Len()))
	if s.IntN(2) == 0 {
		kind = kinds.ByName(anyrequest.OneOf[protoreflect.Name](s, "claim", "claim", "commit"))
	}
	s.Fill(op.ProtoReflect().Mutable(kind).Message().Interface())
	switch findings := op.GetSettle().GetFindings(); {
	case ledger.Prepare(op) != nil:
	case len(findings) > 0:
		return &wire.Command{Kind: &wire.Command_Settlement{Settlement: &wire.Settlement{Finding: findings[0], PastBound: s.IntN(2) == 0}}}
	case ledger.OperationOf(op.Message()).Home == ledger.AtTask:
		return wire.ForOp(key.Namespace, op)
	}
	return nil
}

func anyReview(s *anyrequest.Source) *wire.Command {
	review := anyrequest.OneOf(s, &wire.Review{Kind: &wire.Review_Import{Import: &v1.ImportRequest{}}}, &wire.Review{Kind: &wire.Review_Fence{Fence: &v1.FenceAttemptRequest{}}})
	cmd := wire.ForReview(key.Namespace, review)
	switch draw := s.IntN(100); {
	case draw == 0:
		review.Kind = &wire.Review_Close{Close: &v1.CloseTaskRequest{}}
	case draw < 40:
		review.Kind = &wire.Review_Upkeep{Upkeep: key.Name}
		return cmd
	}
	if s.Fill(cmd.Request().(proto.Message)); ledger.PrepareReview(review) != nil {
		return nil
	}
	return cmd
}

func (r *replica) answerAny(cmd *wire.Command) *v1.Result {
	if op := cmd.GetOp(); op != nil && ledger.OperationOf(op.Message()).Access == ledger.Reads {
		return r.Read(op)
	}
	r.Blocked(cmd)
	return r.Apply(cmd, r.nowMs, true).Result
}

// wipe empties every message of an answer, as its owner may.
func wipe(answer proto.Message) {
	_ = protorange.Options{}.Range(answer.ProtoReflect(), nil, func(path protopath.Values) error {
		if m, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok && m.IsValid() {
			proto.Reset(m.Interface())
		}
		return nil
	})
}

// A twin gets the same commands, and its answers are wiped. If it kept any part of one, a later answer differs.
func TestRandomRequestsCrashNothingAndShareNothing(t *testing.T) {
	t.Parallel()
	var served sync.Map // By the request's type.
	for seed := *firstRequestSeed; seed < *firstRequestSeed+*requestSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := anyrequest.New(seed, key.Name, "payload")
			tuning := anyrequest.OneOf(s, nil, eager, sleepy)
			r, twin := newReplica(t, tuning), newReplica(t, tuning)
			var cmd *wire.Command
			defer func() {
				if why := recover(); why != nil {
					t.Errorf("%.2000v\npanics: %v\n%s", cmd, why, debug.Stack())
				}
			}()
			for range 1000 {
				if cmd = anyCommand(s); cmd == nil {
					continue
				}
				r.nowMs += s.Int64N(100)
				twin.nowMs = r.nowMs
				sent := cmd.CloneVT()
				answer := r.answerAny(cmd)
				if !cmd.EqualVT(sent) {
					t.Fatalf("%.2000v\nwas changed to %.2000v", sent, cmd)
				}
				twins := twin.answerAny(sent)
				if !answer.EqualVT(twins) {
					t.Fatalf("%.2000v\nis answered %.2000v\nand by the twin %.2000v", cmd, answer, twins)
				}
				wipe(twins)
				if s.Hear(answer); answer.GetError() == nil {
					served.Store(ledger.OperationOf(cmd.Request()).Name, true)
				}
				if s.IntN(30) == 0 {
					r.reopen()
					twin.reopen()
				}
			}
			r.Describe()
			r.History(&v1.GetHistoryRequest{Task: key.Name, Limit: limits.MaxHistoryLimit})
			r.ReplayFeed(nil, 0, 1<<30)
		})
	}
	t.Cleanup(func() {
		for number := 1; number < ledger.Methods && *requestSeeds >= 100; number++ {
			if _, ok := served.Load(ledger.Method(number).Name); !ok && ledger.Method(number).Home == ledger.AtTask {
				t.Errorf("no %s succeeded", ledger.Method(number).Name)
			}
		}
	})
}
