package frontend

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// A keepAlive times the empty messages of one run of a stream's writer.
type keepAlive struct {
	exchange *exchange
	timer    *time.Timer
	counted  bool // Among the server's waiting streams.
	long     bool // The timer includes a quiet time.
}

func (x *exchange) newKeepAlive() keepAlive {
	return keepAlive{exchange: x, timer: time.NewTimer(keepAliveEvery)}
}

func (k *keepAlive) stop() {
	k.timer.Stop()
	if k.counted {
		k.exchange.waitingStreams.Add(-1)
	}
}

func (k *keepAlive) send() error {
	if !k.counted {
		k.counted = true
		k.exchange.waitingStreams.Add(1)
	}
	quiet := k.exchange.beginQuiet()
	k.long = quiet > 0
	k.timer.Reset(keepAliveEvery + quiet)
	return k.exchange.send(&v1.ExchangeResponse{QuietMs: uint32(quiet.Milliseconds())})
}

// woken follows results, or an operation that has ended the quiet time.
func (k *keepAlive) woken(sentResults bool) {
	if sentResults || k.long {
		k.long = false
		k.timer.Reset(keepAliveEvery)
	}
}

// beginQuiet returns how much later than usual the next keep-alive may come. That is nothing just
// after an operation has arrived, so that its client would leave a dead node as soon as ever.
func (x *exchange) beginQuiet() time.Duration {
	x.mu.Lock()
	defer x.mu.Unlock()
	crowd := x.waitingStreams.Load() - fewWaitingStreams
	x.quiet = x.allowsQuiet && crowd > 0 && time.Since(x.askedAt) >= keepAliveEvery
	if !x.quiet {
		return 0
	}
	return min(time.Duration(crowd)*quietPerStream, longestQuiet)
}

// endQuiet needs x.mu.
func (x *exchange) endQuiet() {
	x.askedAt = time.Now()
	if x.quiet {
		x.outbox.signal()
	}
}
