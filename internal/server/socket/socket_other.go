//go:build !linux

package socket

import (
	"io"
	"time"
)

// Here every connection has a goroutine to read it and another to send, and a loop only sleeps.
// The Linux files describe the methods.

type system struct{}

func (c *Conn) tryWrite([]byte) int { return 0 }

func (c *Conn) writeAll(b []byte) error {
	_, err := c.Conn.Write(b)
	return err
}

func (c *Conn) DelayAcks() {}

type Set struct{}

func NewSet(Pace) (*Set, error) { return &Set{}, nil }

func (s *Set) Watch(c *Conn, r Receiver) error {
	if err := c.SetDeadline(time.Time{}); err != nil {
		return err
	}
	c.receiver = r
	go c.pump()
	return nil
}

func (c *Conn) pump() {
	var from io.Reader = c.Conn
	if c.stream != nil {
		from = c.stream
	}
	for buffer, open := make([]byte, LightBytes), true; open; {
		n, err := from.Read(buffer)
		open = c.deliver(buffer[:n], err)
	}
}

func (s *Set) Later(sender Sender) { go sender.SendQueued() }
func (s *Set) Read(int) int        { return 0 }
func (s *Set) Owes() bool          { return false }
func (s *Set) Flush(int)           {}
func (s *Set) Attend(*Sleeper)     {}
func (s *Set) LetGather(bool)      {}
func (s *Set) Leave()              {}
func (s *Set) Check()              {}
func (s *Set) CheckOften(bool)     {}
func (s *Set) Close()              {}

type Sleeper struct{ woken chan struct{} }

func NewSleeper() (*Sleeper, error) { return &Sleeper{woken: make(chan struct{}, 1)}, nil }

func (s *Sleeper) Sleep(d time.Duration, hasWork func() bool, _ ...*Set) {
	if hasWork() {
		return
	}
	select {
	case <-s.woken:
	case <-time.After(d):
	}
}

func (s *Sleeper) Nap(d time.Duration, hasWork func() bool, _ ...*Set) { s.Sleep(d, hasWork) }

func (s *Sleeper) Wake() {
	select {
	case s.woken <- struct{}{}:
	default:
	}
}

func (s *Sleeper) Bell() int { return -1 }

func (s *Sleeper) Close() {}

// HungUp cannot tell here.
func (c *Conn) HungUp() bool { return false }
