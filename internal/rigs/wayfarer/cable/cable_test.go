package cable_test

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"intentledger/internal/rigs/wayfarer/cable"
)

func connect(t *testing.T, c *cable.Cable) (near, far net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	if near, err = c.Dial(t.Context(), "tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if far, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { far.Close() })
	return near, far
}

func TestASilentCableSaysNothingUntilItIsReset(t *testing.T) {
	var c cable.Cable
	near, far := connect(t, &c)
	c.Silence()
	_, _ = io.WriteString(near, "goodbye")
	near.Close()
	if _, err := c.Dial(t.Context(), "tcp", far.LocalAddr().String()); err == nil {
		t.Error("a silent cable made a new connection")
	}
	_ = far.SetDeadline(time.Now().Add(50 * time.Millisecond))
	if n, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the other end read %d bytes and %v, want silence", n, err)
	}

	c.Reset()
	_ = far.SetDeadline(time.Time{})
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the other end read %v, want a reset", err)
	}
}
