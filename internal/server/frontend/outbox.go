package frontend

import (
	"context"
	"sync"

	v1 "intentledger/api/intentledger/v1"
)

// An outgoing is a result on its way to a stream's client.
type outgoing struct {
	result *v1.Result
	size   int
	cost   cost // Owed to the stream's allowance, which is what bounds the outbox.
}

// An outbox carries results from the host's loop to a stream's writer. Its lock is only
// ever held for an append or a swap.
type outbox struct {
	wake   chan struct{}
	mu     sync.Mutex
	queue  []outgoing
	closed bool
}

// put returns false if the stream has ended.
func (o *outbox) put(out outgoing) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return false
	}
	if o.queue = append(o.queue, out); len(o.queue) == 1 {
		o.signal()
	}
	return true
}

func (o *outbox) signal() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// swap returns all that has queued, and queues into spare from now on.
func (o *outbox) swap(spare []outgoing) []outgoing {
	o.mu.Lock()
	defer o.mu.Unlock()
	taken := o.queue
	o.queue = spare
	return taken
}

// close returns what will never be sent.
func (o *outbox) close() []outgoing {
	o.mu.Lock()
	defer o.mu.Unlock()
	left := o.queue
	o.queue, o.closed = nil, true
	return left
}

// startWriter needs x.mu.
func (x *exchange) startWriter(ctx context.Context) {
	if x.writing {
		return
	}
	x.writing = true
	x.writer.Go(func() {
		if err := x.write(ctx); err != nil {
			x.end(err)
		}
	})
}

// write sends whatever has queued as soon as the last message has gone, so batches grow
// with the load and nothing waits for a timer. It returns nil once the stream is idle, or why
// the stream must end.
func (x *exchange) write(ctx context.Context) error {
	alive := x.newKeepAlive()
	defer alive.stop()
	var batch []outgoing
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-alive.timer.C:
			if !x.keepWriting() {
				return nil
			}
			if err := alive.send(); err != nil {
				return err
			}
		case <-x.outbox.wake:
			var drained bool
			batch, drained = x.take(batch)
			if err := x.sendAll(batch); err != nil {
				return err
			}
			if drained {
				return errDrained
			}
			alive.woken(len(batch) > 0)
		}
	}
}

// keepWriting is false if nothing more can reach the outbox before the reader starts another writer.
func (x *exchange) keepWriting() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.writing = len(x.outstanding) > 0 || len(x.outbox.wake) > 0
	return x.writing
}

// take empties the outbox. It frees the operations' ids and room before their results go
// out, so that a client who has a result can use both again.
func (x *exchange) take(spare []outgoing) (batch []outgoing, drained bool) {
	if cap(spare) > maxSpareResults {
		spare = nil
	}
	var freed cost
	x.mu.Lock()
	defer x.mu.Unlock()
	x.quiet = false
	batch = x.outbox.swap(spare[:0])
	for _, out := range batch {
		if out.cost[costRefusals] == 0 {
			delete(x.outstanding, out.result.Id)
		}
		for i := range costUnsentBytes {
			freed[i] += out.cost[i]
		}
	}
	x.room.give(freed)
	return batch, x.halfClosed && len(x.outstanding) == 0
}

// sendAll sends a batch in as few messages as their size allows. It gives back the batch's
// bytes even if it fails.
func (x *exchange) sendAll(batch []outgoing) (err error) {
	for len(batch) > 0 {
		var (
			results = make([]*v1.Result, 0, min(len(batch), maxSpareResults))
			size    int
			held    cost
		)
		for _, out := range batch {
			if size += out.size + resultFramingBytes; size > resultBatchBytes && len(results) > 0 {
				break
			}
			results = append(results, out.result)
			for i := costUnsentBytes; i < len(held); i++ {
				held[i] += out.cost[i]
			}
		}
		clear(batch[:len(results)])
		batch = batch[len(results):]
		if err == nil {
			err = x.send(&v1.ExchangeResponse{Results: results})
		}
		x.room.give(held)
	}
	return err
}

func (x *exchange) send(message *v1.ExchangeResponse) error {
	x.sending.start()
	defer x.sending.stop()
	defer x.behind.Store(false)
	return x.stream.Send(message)
}
