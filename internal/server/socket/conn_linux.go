package socket

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// system is the state of a connection that a Set watches. Such a one has left Go's own poller,
// which would wake a thread for every packet.
type system struct {
	set      *Set // Nil unless it is watched.
	writable chan struct{}

	unwatched *rawWriter // Under mu. Nil until TrySend needs it.

	// These belong to whoever is reading.
	arrived []byte // What TLS has yet to take of the last read.

	fdMu  sync.RWMutex // Keeps the number from passing to another file during a system call.
	fd    int          // Negative once it is closed.
	wants uint32       // The events for which it is in the set.
}

// Read is for TLS. On a watched connection it fails with a timeout when all that has arrived is
// used up. TLS keeps the part of a record that it has, and can go on later.
func (c *Conn) Read(b []byte) (int, error) {
	if c.set == nil {
		return c.Conn.Read(b)
	}
	if len(c.arrived) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	n := copy(b, c.arrived)
	c.arrived = c.arrived[n:]
	return n, nil
}

// Close ends a Send that waits. It does not call the receiver.
func (c *Conn) Close() error {
	c.fdMu.Lock()
	defer c.fdMu.Unlock()
	if c.set == nil {
		return c.Conn.Close()
	}
	if c.fd < 0 {
		return net.ErrClosed
	}
	c.set.forget(c)
	c.setWants(0)
	fd := c.fd
	c.fd = -1
	c.signalWritable()
	return unix.Close(fd)
}

func (c *Conn) signalWritable() {
	select {
	case c.writable <- struct{}{}:
	default:
	}
}

// want turns the set's interest in an event on or off.
func (c *Conn) want(event uint32, on bool) {
	c.fdMu.Lock()
	defer c.fdMu.Unlock()
	switch {
	case c.fd < 0:
	case on:
		c.setWants(c.wants | event)
	default:
		c.setWants(c.wants &^ event)
	}
}

// setWants takes a connection out of the set while it wants nothing, or the set would go on reporting its errors.
func (c *Conn) setWants(events uint32) {
	op := unix.EPOLL_CTL_MOD
	switch {
	case events == c.wants:
		return
	case events == 0:
		op = unix.EPOLL_CTL_DEL
	case c.wants == 0:
		op = unix.EPOLL_CTL_ADD
	}
	c.wants = events
	if unix.EpollCtl(c.set.epoll, op, c.fd, &unix.EpollEvent{Events: events, Fd: int32(c.fd)}) != nil {
		// The system is out of memory. The other end learns of it, and dials again.
		_ = unix.Shutdown(c.fd, unix.SHUT_RDWR)
		c.signalWritable()
		go c.deliver(nil, net.ErrClosed)
	}
}

// transfer reads or writes without waiting, and so need not tell Go's scheduler.
func transfer(call uintptr, fd int, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)),
		unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	switch {
	case errno == unix.EAGAIN || errno == unix.EINTR:
		return 0, nil
	case errno != 0:
		return 0, errno
	case n == 0 && len(b) > 0:
		return 0, io.EOF
	}
	return int(n), nil
}

// transferWatched returns 0 and no error if it would have to wait.
func (c *Conn) transferWatched(call uintptr, b []byte) (int, error) {
	c.fdMu.RLock()
	defer c.fdMu.RUnlock()
	if c.fd < 0 {
		return 0, net.ErrClosed
	}
	return transfer(call, c.fd, b)
}

// tryWrite leaves an error for writeAll to meet again.
func (c *Conn) tryWrite(b []byte) (n int) {
	if c.set != nil {
		n, _ = c.transferWatched(unix.SYS_SENDTO, b)
		return n
	}
	if c.unwatched == nil {
		c.unwatched = newRawWriter(c.Conn)
	}
	return c.unwatched.tryWrite(b)
}

// A rawWriter writes to a connection that is in Go's poller, and allocates nothing for that.
type rawWriter struct {
	raw   syscall.RawConn
	write func(fd uintptr)
	left  []byte
}

func newRawWriter(tcp net.Conn) *rawWriter {
	w := &rawWriter{}
	w.raw, _ = tcp.(syscall.Conn).SyscallConn() // It fails only on a nil connection.
	w.write = func(fd uintptr) {
		n, _ := transfer(unix.SYS_SENDTO, int(fd), w.left)
		w.left = w.left[n:]
	}
	return w
}

func (w *rawWriter) tryWrite(b []byte) (n int) {
	w.left = b
	_ = w.raw.Control(w.write)
	n, w.left = len(b)-len(w.left), nil
	return n
}

// control is for a connection that is not watched.
func (c *Conn) control(use func(fd int)) error {
	raw, err := c.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(fd uintptr) { use(int(fd)) })
}

func (c *Conn) writeAll(b []byte) error {
	if c.set == nil {
		_, err := c.Conn.Write(b)
		return err
	}
	for {
		n, err := c.transferWatched(unix.SYS_SENDTO, b[:min(len(b), pieceBytes)])
		if b = b[n:]; err != nil || len(b) == 0 {
			return err
		}
		if n == 0 {
			c.want(unix.EPOLLOUT, true)
			<-c.writable
		}
	}
}

// DelayAcks spares a bare acknowledgement of every message, which Linux sends on a connection that
// carries nothing back. The kernel forgets it at each lull. A failure costs only packets.
func (c *Conn) DelayAcks() {
	delay := func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) }
	c.fdMu.RLock()
	defer c.fdMu.RUnlock()
	if c.set == nil {
		_ = c.control(delay)
	} else {
		delay(c.fd)
	}
}

// HungUp reports whether the other end has closed a connection that is not watched.
func (c *Conn) HungUp() (gone bool) {
	_ = c.control(func(fd int) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		gone = ready > 0
	})
	return gone
}

// readSpace is the memory that reading needs, whatever the connection.
type readSpace struct{ raw, plain []byte }

func newReadSpace(size int) *readSpace { return &readSpace{make([]byte, size), make([]byte, size)} }

var heavySpaces = sync.Pool{New: func() any { return newReadSpace(pieceBytes) }}

// readLight reads what a loop can afford to, and starts a goroutine if there is more.
func (c *Conn) readLight(space *readSpace) {
	if c.holdsMuch() {
		c.readAside(nil)
		return
	}
	n, err := c.transferWatched(unix.SYS_RECVFROM, space.raw)
	if n == len(space.raw) {
		c.readAside(space.raw)
	} else if !c.take(space.raw[:n], err, space.plain) {
		c.want(unix.EPOLLIN, false)
	}
}

func (c *Conn) holdsMuch() bool {
	c.reading.Lock()
	defer c.reading.Unlock()
	return c.receiver != nil && c.receiver.Held() > LightBytes
}

// readAside has a goroutine take first, and then read until nothing is left.
func (c *Conn) readAside(first []byte) {
	c.want(unix.EPOLLIN, false)
	first = bytes.Clone(first)
	go func() {
		for c.readPiece(first) {
			first = nil
		}
	}()
}

// readPiece reports whether to read another. Otherwise the reading has ended, or is the set's again.
func (c *Conn) readPiece(first []byte) (more bool) {
	c.set.heavyTurns <- struct{}{}
	defer func() { <-c.set.heavyTurns }()
	space := heavySpaces.Get().(*readSpace)
	defer heavySpaces.Put(space)
	if first != nil {
		return c.take(first, nil, space.plain)
	}
	n, err := c.transferWatched(unix.SYS_RECVFROM, space.raw)
	if n == 0 && err == nil {
		c.want(unix.EPOLLIN, true)
		return false
	}
	return c.take(space.raw[:n], err, space.plain)
}

// take decrypts the result of a read into plain, and delivers it. It reports whether reading goes on.
func (c *Conn) take(raw []byte, failed error, plain []byte) bool {
	if c.stream == nil || failed != nil {
		return c.deliver(raw, failed)
	}
	c.arrived = raw
	for filled := 0; ; {
		n, err := c.stream.Read(plain[filled:])
		filled += n
		switch {
		case err == os.ErrDeadlineExceeded: //nolint:errorlint // TLS returns it as it is.
			c.arrived = nil
			return c.deliver(plain[:filled], nil)
		case err != nil || filled == len(plain):
			if !c.deliver(plain[:filled], err) {
				return false
			}
			filled = 0
		}
	}
}
