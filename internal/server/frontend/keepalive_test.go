package frontend

import (
	"testing"
	"time"

	"intentledger/internal/common/duplex"
)

func (f *fixture) onlyExchange() *exchange {
	f.eventually("the stream is open", func() bool { return f.supervisor.count() == 1 })
	return f.supervisor.shuffled()[0]
}

func TestAStreamIsKeptAliveWhileARequestIsUploaded(t *testing.T) {
	f := start(t, setup{answer: answerAll, limits: func(l *limits) { l.transfer = time.Hour }})
	s, conn := f.upgrade()
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	frame := duplex.Seal(frameOf(commit(1, mib)))
	must(conn.Write(frame[:kib]))
	for range 3 {
		nextMessage(t, s)
	}
	must(conn.Write(frame[kib:]))
	for len(nextMessage(t, s).Results) == 0 {
	}
}

func TestAStreamIsKeptAliveWhileItsReaderIsHeldUp(t *testing.T) {
	f := start(t, setup{answer: holdAll})
	s, conn := f.upgrade()
	_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
	_ = s.Send(frameOf(read(1)))
	f.awaitHeld(1)
	x := f.onlyExchange()
	x.mu.Lock()
	defer x.mu.Unlock()
	for range 10 {
		nextMessage(t, s)
	}
}
