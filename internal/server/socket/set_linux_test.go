package socket

import (
	"net"
	"testing"
	"time"
)

// patience is how long a test waits for what should take milliseconds.
const patience = 20 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func receive[T any](t *testing.T, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

type recorder struct {
	got   chan string
	ended chan error
}

func (r recorder) Receive(data []byte) error {
	if len(data) > 0 {
		r.got <- string(data)
	}
	return nil
}

func (r recorder) Held() int       { return 0 }
func (r recorder) Ended(err error) { r.ended <- err }
func (r recorder) SendQueued()     { r.got <- "sender" }

// watched returns a set with one connection, and that connection's other end.
func watched(t *testing.T) (*Set, *Conn, net.Conn, recorder) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	remote := must(net.Dial("tcp", listener.Addr().String()))
	set, conn, r := must(NewSet(Pace{})), New(must(listener.Accept())), recorder{make(chan string, 100), make(chan error, 1)}
	t.Cleanup(func() {
		remote.Close()
		set.Close()
	})
	if err := set.Watch(conn, r); err != nil {
		t.Fatal(err)
	}
	return set, conn, remote, r
}

func TestASetGoesOnWhenItsLoopIsStuck(t *testing.T) {
	set, _, remote, r := watched(t)
	loop := must(NewSleeper())
	defer loop.Close()
	set.CheckOften(true)
	for range 3 {
		set.Attend(loop)
		must(remote.Write([]byte("ping")))
		if got := receive(t, r.got); got != "ping" {
			t.Fatalf("got %q", got)
		}
		set.Attend(loop)
		set.Later(r)
		if got := receive(t, r.got); got != "sender" {
			t.Fatalf("got %q", got)
		}
	}
}

func TestASleepEndsAtItsTimeOnAWakeAndOnAMessage(t *testing.T) {
	loop := must(NewSleeper())
	defer loop.Close()
	sleep := func(d time.Duration, meanwhile func(), sets ...*Set) {
		woke := make(chan bool)
		go func() {
			loop.Sleep(d, func() bool { meanwhile(); return false }, sets...)
			woke <- true
		}()
		receive(t, woke)
	}
	set, _, remote, r := watched(t)
	for range 3 {
		sleep(time.Hour, loop.Wake)
		sleep(time.Millisecond, func() {})
		set.reading.Lock() // Its own goroutine must not take the message first.
		sleep(time.Hour, func() { must(remote.Write([]byte("x"))) }, set)
		set.reading.Unlock()
		receive(t, r.got)
	}
}

func TestCloseEndsASendThatWaits(t *testing.T) {
	_, conn, _, _ := watched(t)
	for conn.TrySend(make([]byte, LightBytes)) {
	}
	failed := make(chan error)
	go func() { failed <- conn.Send(make([]byte, 64<<20)) }()
	select {
	case err := <-failed:
		t.Fatalf("nobody read, and it returned %v", err)
	case <-time.After(50 * time.Millisecond):
	}
	_ = conn.Close()
	if receive(t, failed) == nil {
		t.Error("it reported success")
	}
}

func TestAReceiverLearnsOfTheEnd(t *testing.T) {
	_, _, remote, r := watched(t)
	must(remote.Write([]byte("last")))
	remote.Close()
	if got, err := receive(t, r.got), receive(t, r.ended); got != "last" || err == nil {
		t.Errorf("got %q and %v", got, err)
	}
}
