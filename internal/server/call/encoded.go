package call

import (
	"fmt"
	"unsafe"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/buffers"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/prefetch"
	"intentledger/internal/server/wire"
)

// A decoded operation is a dozen objects, which are garbage afterwards, and which a leader would have
// to fetch from memory one by one. So the operations that make up a step wait as bytes, in requests
// that are reused. Those bytes are decoded into a wire.Scratch just before they are judged.
//
// A request that takes any other way is given a Command for good, by Decode or Keep, and is never reused.
// One that is still Encoded at its answer may be reused at once, so whoever answers it must not touch it again.

const (
	// MostEncodedBytes bounds an operation that waits as bytes, and a result that is encoded at once.
	MostEncodedBytes = 16 << 10
	// A request keeps a buffer of up to this size for its next use. Larger ones are shared.
	mostSpareBytes = 1 << 10
	// footprint covers a request, and the fields around it that its owners use for an answer.
	footprint = 576
)

type encoding struct {
	encoded []byte
	keyID   uint32
	scope   *v1.Scope
	name    [64]byte // holds the task's, if that fits
}

// Encode is Describe for a prepared operation of size bytes, for which a wire.Scratch has room.
// It keeps no part of the command but its namespace and its sender.
func (q *Request) Encode(command *wire.Command, size int) {
	op := command.GetOp()
	if size > mostSpareBytes {
		q.encoded = buffers.New(size)
	}
	q.encoded = wire.Append(q.encoded[:0], op, size)
	q.keyID, q.scope = command.KeyId, command.Scope
	q.Operation, q.Size = ledger.OperationOf(op.Message()), size
	q.Level, q.WaitMs, q.Backlog = q.Operation.LevelFor(command), op.WaitMs(), op.IsBacklog()
	name := append(q.name[:0], op.Task()...)
	q.SetTask(ledger.Key{Namespace: command.Namespace, Name: unsafe.String(unsafe.SliceData(name), len(name))})
}

// Encoded reports whether the request has no Command. The name of its Task is then valid only until its answer.
func (q *Request) Encoded() bool { return q.Command == nil }

// Peek returns the request's command. That of an Encoded one is valid until the scratch's next use.
func (q *Request) Peek(scratch *wire.Scratch) *wire.Command {
	if !q.Encoded() {
		return q.Command
	}
	return q.signed(scratch.Wrap(q.Task.Namespace, mustDecode(scratch.Decode(q.encoded))))
}

func (q *Request) signed(command *wire.Command) *wire.Command {
	command.KeyId, command.Scope = q.keyID, q.scope
	return command
}

func mustDecode(op *v1.Op, err error) *v1.Op {
	if err != nil {
		panic(fmt.Errorf("a request was changed after it had been encoded: %w", err))
	}
	return op
}

// Keep makes what Peek returned the request's Command. Its scratch must not be used again.
func (q *Request) Keep(peeked *wire.Command) { q.Command = peeked }

// Decode makes sure that the request has a Command, and returns it.
func (q *Request) Decode() *wire.Command {
	if q.Encoded() {
		q.Command = q.signed(wire.ForOp(q.Task.Namespace, mustDecode(wire.DecodeInPlace(q.encoded))))
	}
	return q.Command
}

// EncodedOwner is the Owner of a request that came Encoded.
type EncodedOwner interface {
	Owner
	// Changed takes the place of Answered if the request is still Encoded, and has changed its task. The
	// encoded v1.Result has no id, and is valid only during the call. The owner may then reuse the request.
	Changed(result []byte)
}

// Succeed ends an Encoded request that has changed its task. Nobody but its owner may use it afterwards.
func (q *Request) Succeed(result []byte) { q.Owner.(EncodedOwner).Changed(result) }

// Reset prepares a request that was answered while Encoded for another Encode.
func (q *Request) Reset() {
	if poisons {
		q.Spoil()
	}
	buffer := q.encoded
	*q = Request{}
	if cap(buffer) <= mostSpareBytes {
		q.encoded = buffer
	} else {
		buffers.Free(buffer)
	}
}

// Spoil overwrites the encoded operation as its next use would, so that a test sees a late reader.
func (q *Request) Spoil() {
	for i := range q.encoded {
		q.encoded[i] = 0xdb
	}
}

// Prefetch starts to load a request into the processor's cache. It reads nothing of it.
func (q *Request) Prefetch() { prefetch.From(q, footprint) }

// PrefetchCommand does that for its encoded operation. The request should have been prefetched.
func (q *Request) PrefetchCommand() { prefetch.Bytes(q.encoded) }
