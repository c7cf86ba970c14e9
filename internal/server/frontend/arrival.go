package frontend

import (
	"sync/atomic"
	"time"

	"intentledger/internal/server/budget"
)

// An arrival accounts for the message that is arriving.
type arrival struct {
	quota         *budget.Budget
	read, charged int64
	began         stopwatch
}

// add counts n more bytes of the message. After an error, no more may be read.
func (a *arrival) add(n int) error {
	if a.read == 0 && n > 0 {
		a.began.start()
	}
	a.read += int64(n)
	if a.read > maxMessageBytes+envelopeBytes {
		return errTooLarge
	}
	due := a.read - smallMessageBytes - a.charged
	if due <= 0 {
		return nil
	}
	// Messages that are under way go first, or a crowd of them would all be refused halfway.
	p := budget.Urgent
	if a.charged == 0 {
		p = budget.NewWork
	}
	if full := a.quota.Take(budget.Plain, due, p); full != nil {
		return connectError(full)
	}
	a.charged += due
	return nil
}

// arrived ends the account of a message.
func (a *arrival) arrived() {
	a.quota.Return(budget.Plain, a.charged)
	a.read, a.charged = 0, 0
	a.began.stop()
}

// A stopwatch lets one goroutine see for how long another has been at something.
type stopwatch struct{ since atomic.Int64 }

var processStart = time.Now()

func uptime() time.Duration { return time.Since(processStart) }

func (s *stopwatch) start() { s.since.Store(int64(uptime()) | 1) }
func (s *stopwatch) stop()  { s.since.Store(0) }

func (s *stopwatch) elapsed() time.Duration {
	since := s.since.Load()
	if since == 0 {
		return 0
	}
	return uptime() - time.Duration(since)
}
