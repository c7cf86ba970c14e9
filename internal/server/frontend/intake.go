package frontend

import (
	"cmp"
	"sync"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/node"
	"intentledger/internal/server/prefetch"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/tracing"
	"intentledger/internal/server/wire"
)

// An intake turns one message of a stream into calls, which the host is given together. It holds the
// stream's lock from begin to finish.
type intake struct {
	*exchange
	scratch wire.Scratch
	rest    v1.ExchangeRequest // The fields of the message besides its operations.
	renewal *wire.Renewal      // Nil unless that is the operation being added.
	calls   []*node.Call
	ops     int // In the message, and not yet added.
	// spare has pendings for the next operations, which are on their way into the processor's cache.
	spare []*pending
}

var intakes = sync.Pool{New: func() any { return new(intake) }}

// submit hands the host every operation of a message that is admitted, and refuses the
// others one by one. It fails if there is no room even for the refusals.
func (x *exchange) submit(message *v1.ExchangeRequest) error {
	return x.takeIn(len(message.Ops), message.Generation, func(in *intake) (err error) {
		in.rest.Abandon, in.rest.AllowsQuiet = message.Abandon, message.AllowsQuiet
		for i := 0; i < len(message.Ops) && err == nil; i++ {
			err = in.add(message.Ops[i])
		}
		return err
	})
}

// submitEncoded is submit for a binary message, of which it keeps no part. The operations of a step are
// decoded one after the other into the same memory.
func (x *exchange) submitEncoded(data []byte) error {
	var found census
	err := found.check(data, exchangeShape)
	if err == nil && found.unknownFields {
		var message v1.ExchangeRequest
		if err = decodeBinary(data, &message); err == nil {
			return x.submit(&message)
		}
	}
	if err != nil {
		return malformed(err)
	}
	return x.takeIn(found.outerMessages, wire.GenerationOf(data), func(in *intake) error {
		return wire.SplitExchange(data, &in.rest, in.addEncoded)
	})
}

var exchangeShape = shapeOf((&v1.ExchangeRequest{}).ProtoReflect().Descriptor())

func malformed(err error) error {
	return connect.Errorf(connect.CodeInvalidArgument, "unmarshal message: %v", err)
}

// takeIn has addAll add a message's operations. It then reads the message's other fields.
func (x *exchange) takeIn(ops int, generation uint64, addAll func(*intake) error) error {
	if err := cmp.Or(x.keys.check(x.who), x.checkGeneration(generation)); err != nil {
		return err
	}
	if ops > maxBatchOps {
		return connect.Errorf(connect.CodeInvalidArgument, "ops: %d in one message, and the limit is %d", ops, maxBatchOps)
	}
	in := intakes.Get().(*intake)
	in.exchange, in.ops = x, ops
	x.submitting.Lock()
	defer x.submitting.Unlock()
	abandoned, err := in.accept(addAll)
	if len(in.calls) > 0 {
		x.host.Submit(in.calls...)
	}
	for _, c := range abandoned {
		x.host.Abandon(c)
	}
	clear(in.calls)
	in.exchange, in.calls, in.rest = nil, in.calls[:0], v1.ExchangeRequest{}
	intakes.Put(in)
	return err
}

func (in *intake) accept(addAll func(*intake) error) (abandoned []*node.Call, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.ops > 0 {
		in.endQuiet()
	}
	err = addAll(in)
	for _, id := range in.rest.Abandon {
		if p := in.outstanding[id]; p != nil && !p.abandoned {
			p.abandoned = true
			abandoned = append(abandoned, &p.call)
		}
	}
	in.allowsQuiet = in.allowsQuiet || in.rest.AllowsQuiet
	return abandoned, err
}

// copiedUnseenBytes cover the renewals of some 4,000 attempts, which would otherwise be decoded twice.
const copiedUnseenBytes = 256 << 10

// addEncoded copies a large operation only once it has been admitted.
func (in *intake) addEncoded(data []byte) error {
	if wire.IsSmallRenewal(data) {
		return in.addRenewal(data)
	}
	decode := wire.DecodeOp
	if len(data) > copiedUnseenBytes || wire.WillFitScratch(data) {
		decode = in.scratch.Decode
	}
	op, err := decode(data)
	if err != nil {
		return malformed(err)
	}
	return in.add(op)
}

func (in *intake) addRenewal(data []byte) (err error) {
	defer func() { in.renewal = nil }()
	if in.renewal, err = wire.DecodeRenewal(data); err != nil {
		return malformed(err)
	}
	return in.add(in.renewal.Op())
}

func (in *intake) add(op *v1.Op) error {
	id := op.Id
	op.Id = 0 // It means nothing beyond this stream.
	in.ops--
	var traced *tracing.Operation
	if op.Traceparent != "" {
		traced, op.Traceparent = in.tracer.Begin(op.Traceparent, in.who.ledgerNamespace(), op), ""
	}
	if refused := in.open(id, op, traced); refused != nil {
		traced.Refuse(refused)
		return in.refuse(id, op, refused)
	}
	return nil
}

var errIDInUse = &v1.Error{Code: uint32(connect.CodeInvalidArgument), Message: "id: an outstanding operation of this stream has it"}

// The SDK of 0.1.0 polls like this. It takes a pending effect for final, and judges a key's age by its own clock.
var errOldWorker = &v1.Error{Code: uint32(connect.CodeInvalidArgument), Message: "heeds_search_only: a poll on an HTTP/2 stream must set it. " +
	"If this worker has an SDK from before 0.6.0, upgrade it: its checks could repeat or confirm a call wrongly"}

// open makes a call of an operation, unless it is refused.
func (in *intake) open(id uint64, op *v1.Op, traced *tracing.Operation) *v1.Error {
	if in.outstanding[id] != nil {
		return errIDInUse
	}
	if poll := op.GetPollChores(); poll != nil && !poll.HeedsSearchOnly && in.conn == nil {
		return errOldWorker
	}
	if in.behind.Load() && priorityOf(op) != budget.Urgent {
		return in.room.Full(budget.Unread)
	}
	size, c, refused := in.admit(in.who, op, &in.room)
	if refused != nil {
		return refused
	}
	encodes := traced == nil && shard.MayEncode(op, size)
	p := in.nextPending(encodes || op.GetRenew() != nil)
	p.exchange, p.asked, p.cost = in.exchange, asked{id, neverPrompt}, c
	if op.GetPollChores() == nil {
		p.spell = in.spell
		in.prompt++
	}
	switch {
	case encodes:
		p.call.Encode(in.who.sign(in.scratch.Wrap(in.who.ledgerNamespace(), op)), size)
	case in.renewal != nil:
		p.renewal, p.call.Command = in.renewal, in.who.sign(in.renewal.Command(in.who.ledgerNamespace()))
	case in.scratch.Holds(op):
		p.call.Command = in.who.command(wire.CopyOp(op))
	default:
		p.call.Command = in.who.command(op)
	}
	if !encodes {
		markUnparked(p.call.Command, c)
	}
	if traced != nil { // It is about one task, so its pending is not reused.
		p.traced, p.call.Command.Traced = traced, true
	}
	in.outstanding[id] = p
	in.calls = append(in.calls, &p.call)
	return nil
}

// prefetchAtOnce pendings are taken from the pool together, so that their waits for memory overlap.
const prefetchAtOnce = 16

func (in *intake) nextPending(mayBeReused bool) *pending {
	if !mayBeReused {
		return freshPending()
	}
	if len(in.spare) == 0 {
		for range min(1+in.ops, prefetchAtOnce) {
			p := newPending()
			prefetch.Value(p)
			in.spare = append(in.spare, p)
		}
		for _, p := range in.spare {
			p.call.PrefetchBuffer()
		}
	}
	last := len(in.spare) - 1
	p := in.spare[last]
	in.spare[last], in.spare = nil, in.spare[:last]
	return p
}

func (x *exchange) refuse(id uint64, op *v1.Op, refused *v1.Error) error {
	x.metrics.TurnedAway(op, refused)
	result := wire.Failed(refused)
	result.Id = id
	size := result.SizeVT()
	c, full := take(&x.room, budget.Plain, size, budget.Brief)
	if full != nil {
		return connect.Errorf(connect.CodeResourceExhausted, "there is no room for more unread refusals: %s", full.Message)
	}
	x.put(nil, result, size, c)
	return nil
}
