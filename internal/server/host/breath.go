package host

import (
	"os"
	"time"
)

// breatheEvery is how long the loop may run without letting the network be polled.
const breatheEvery = 500 * time.Microsecond

// Go polls the network only when a processor has nothing else to run, or every 10 ms. So while a
// busy loop has one of two processors, and the collector the other, no socket is read. Gosched does
// not help, since the loop is then still runnable, and a sleep would waste a millisecond. A breather
// waits for a pipe instead, which only a poll finds ready.
type breather struct {
	in, out *os.File
	lastAt  time.Time
}

func newBreather() (b breather, err error) {
	b.in, b.out, err = os.Pipe()
	return b, err
}

// breathe runs whatever else is ready, if that is due. A failure costs only that.
func (b *breather) breathe() {
	if time.Since(b.lastAt) < breatheEvery {
		return
	}
	go func() { _, _ = b.out.Write([]byte{0}) }()
	_, _ = b.in.Read(make([]byte, 1))
	b.lastAt = time.Now()
}

func (b *breather) close() { _, _ = b.in.Close(), b.out.Close() }
