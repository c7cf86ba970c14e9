package frontend

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"intentledger/internal/common/duplex"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/buffers"
)

// An upgraded is a stream on a connection that has left net/http. It has no goroutine: one of
// the host's sets of sockets gives it what arrives. Its parts are one object, since each collection marks thousands of these.
type upgraded struct {
	exchange
	arrival
	partial []byte    // The start of a frame whose end has yet to come.
	secure  *tls.Conn // Nil without TLS.

	outer          net.Conn       // The TLS, or else the connection.
	streams, place *budget.Budget // Each is owed one.
	// A context would do the work of these two, with seven objects for the collector to mark.
	starting sync.WaitGroup
	ending   atomic.Bool
}

// takeUpgraded serves the streams that have come by an upgrade, in binary. It leaves all else to next.
func (s *Server) takeUpgraded(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		upgrade, ok := w.(*duplex.Response)
		if !ok || r.Method != http.MethodPost || r.Header.Get("Content-Type") != duplex.ContentType {
			next.ServeHTTP(w, r)
			return
		}
		req := requestOf(r.Context())
		if full := req.share.streams.Take(budget.Plain, 1, budget.Urgent); full != nil {
			refuse(w, r, connectError(full))
			return
		}
		req.outlivesHandler = true
		conn, early := upgrade.Take()
		s.serveUpgraded(req, conn, early)
	})
}

// serveUpgraded returns at once. early is what net/http has read beyond the request.
func (s *Server) serveUpgraded(req *request, conn net.Conn, early []byte) {
	u := &upgraded{arrival: arrival{quota: req.share.arriving}, outer: conn, streams: req.share.streams, place: req.place}
	u.starting.Add(1)
	defer u.starting.Done()
	if secure, ok := conn.(*tls.Conn); ok {
		conn, u.secure = secure.NetConn(), secure
		conn.(*connection).Start(secure)
	}
	u.exchange = s.newExchange(req, &u.arrival, u)
	x := &u.exchange
	sets := s.host.Sockets()
	x.conn, x.set = &conn.(*connection).Conn, sets[s.upgrades.Add(1)%uint64(len(sets))]

	// Nothing may be sent while the connection moves to the set.
	x.outbox.claim()
	err := u.Receive(early)
	if err == nil {
		err = x.set.Watch(x.conn, u)
	}
	if err != nil {
		x.end(err)
	}
	s.supervisor.add(x)
	x.SendQueued()
	if s.life.Err() != nil { // The supervisor may have ended the others already.
		x.end(context.Cause(s.life))
	}
}

func (u *upgraded) send(frame []byte) error { return u.conn.Send(frame) }
func (u *upgraded) end(why error)           { u.Ended(why) }

// Ended implements socket.Receiver. There is no half-close: a client that hangs up wants no results.
// The first reason counts.
func (u *upgraded) Ended(why error) {
	if u.ending.Swap(true) {
		return
	}
	go func() {
		u.starting.Wait()
		u.finish(why)
		_ = u.outer.Close()
		u.streams.Return(budget.Plain, 1)
		u.place.Return(budget.Plain, 1)
	}()
}

// finish tells the client why its stream ends, if it reads.
func (u *upgraded) finish(why error) {
	defer time.AfterFunc(lastMessageWithin, func() { _ = u.conn.Close() }).Stop()
	u.conn.StopReading()
	u.arrived()
	u.partial = nil
	u.close()
	var last lastMessage
	refuse(&last, &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {duplex.ContentType}}}, why)
	if u.conn.Send(last.Bytes()) == nil && u.secure != nil {
		u.sendCloseNotify()
	}
}

// sendCloseNotify lets the client tell the end of the stream from a connection that was cut (RFC 8446, 6.1).
func (u *upgraded) sendCloseNotify() {
	_ = u.secure.CloseWrite()                // This only queues the alert,
	_ = u.conn.SetWriteDeadline(time.Time{}) // and sets a deadline that has passed.
	_ = u.conn.Send(nil)
}

// A lastMessage takes the frame with which Connect ends a stream.
type lastMessage struct{ bytes.Buffer }

func (*lastMessage) Header() http.Header { return http.Header{} }
func (*lastMessage) WriteHeader(int)     {}

// Held implements socket.Receiver.
func (u *upgraded) Held() int { return len(u.partial) }

// Receive implements socket.Receiver. It copies only the frames that come in several reads.
func (u *upgraded) Receive(data []byte) error {
	for len(data) > 0 {
		start := u.partial
		if len(start) == 0 {
			start = data
		}
		size, err := frameSize(start)
		if err != nil {
			return err
		}
		n := min(size-len(u.partial), len(data))
		frame := data[:n]
		data = data[n:]
		if err := u.add(n); err != nil {
			return err
		}
		if n < size {
			u.partial = appendUpTo(u.partial, frame, size)
			if size, err = frameSize(u.partial); err != nil {
				return err
			}
			if len(u.partial) < size {
				continue
			}
			frame = u.partial
		}
		err = u.receiveMessage(frame[duplex.HeaderBytes:])
		buffers.Free(u.partial)
		u.partial = nil
		if err != nil {
			return err
		}
	}
	return nil
}

// appendUpTo grows b, which will come to size bytes, to no more than four times what has arrived, or to 1 KiB.
func appendUpTo(b, more []byte, size int) []byte {
	if need := len(b) + len(more); need > cap(b) {
		grown := append(buffers.New(min(size, 3*need)), b...)
		buffers.Free(b)
		b = grown
	}
	return append(b, more...)
}

var errFlags = connect.NewError(connect.CodeInvalidArgument, "a message has flags; nothing may be compressed, and there is no half-close")

// frameSize is that of the frame which begins with start, or of its header until that is whole.
func frameSize(start []byte) (int, error) {
	if len(start) < duplex.HeaderBytes {
		return duplex.HeaderBytes, nil
	}
	switch size := binary.BigEndian.Uint32(start[1:]); {
	case start[0] != 0:
		return 0, errFlags
	case size > maxMessageBytes:
		return 0, errTooLarge
	default:
		return duplex.HeaderBytes + int(size), nil
	}
}

// receiveMessage keeps a panic to its own stream, as net/http does. Otherwise one message could end every node.
func (u *upgraded) receiveMessage(data []byte) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			u.log.Error("a request panicked", "err", fmt.Sprintf("%v\n%s", cause, debug.Stack()))
			err = connect.NewError(connect.CodeInternal, "the node failed on this message, and has logged why")
		}
	}()
	u.began.stop()
	defer u.arrived()
	return u.submitEncoded(data)
}
