package socket

import (
	"os"
	"time"
)

// breatheEvery is how long a goroutine may run without letting the network be polled.
const breatheEvery = 500 * time.Microsecond

// A Breather is for one goroutine whose long work must not delay requests. Its zero value is ready to use.
//
// Go polls the network only when a processor has nothing else to run, or every 10 ms. So while busy
// goroutines have all the processors, no socket is read and no Sleeper wakes. Gosched does
// not help, since the goroutine is then still runnable, and a sleep would waste a millisecond. A breather
// waits for a pipe instead, which only a poll finds ready.
type Breather struct {
	in, out *os.File
	lastAt  time.Time
}

// Rested says that the goroutine has just been waiting anyway.
func (b *Breather) Rested() { b.lastAt = time.Now() }

// Breathe runs whatever else is ready, if that is due. A failure costs only that.
func (b *Breather) Breathe() {
	if time.Since(b.lastAt) < breatheEvery {
		return
	}
	defer b.Rested()
	if b.in == nil {
		var err error
		if b.in, b.out, err = os.Pipe(); err != nil {
			return
		}
	}
	go func() { _, _ = b.out.Write([]byte{0}) }()
	_, _ = b.in.Read(make([]byte, 1))
}

// Close frees the pipe at once. Otherwise the collector does.
func (b *Breather) Close() { _, _ = b.in.Close(), b.out.Close() }
