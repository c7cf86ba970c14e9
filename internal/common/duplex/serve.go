// Package duplex carries a Connect stream on an upgraded HTTP/1.1 connection of its own.
//
// net/http passes each HTTP/2 frame through three goroutines, and answers it with a window
// update. Here a message is one read or one write, by the goroutine that wants it.
package duplex

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	// Protocol is the value of the Upgrade header.
	Protocol = "connect-stream"
	// ContentType is that of a stream of binary messages.
	ContentType = "application/connect+proto"
	bufferBytes = 32 << 10
)

var errHungUp = errors.New("the client closed the connection")

// Serve shows next a request that asks for the upgrade as if it had come by HTTP/2. Its status
// and headers go nowhere, since a stream reports its errors in its last message.
func Serve(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// HTTP/1.0 has no upgrades (RFC 9110, 7.8), and HTTP/2 needs none.
		if r.ProtoMajor != 1 || r.ProtoMinor == 0 || !strings.EqualFold(r.Header.Get("Upgrade"), Protocol) {
			next.ServeHTTP(w, r)
			return
		}
		conn, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		out := &Response{conn: conn, in: buffered.Reader, header: http.Header{}}
		_, _ = io.WriteString(out, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+Protocol+"\r\n\r\n")
		out.Flush()
		defer out.close()

		r = r.Clone(r.Context())
		r.ProtoMajor, r.ProtoMinor, r.ContentLength = 2, 0, -1
		// A read of more than the small buffer that net/http keeps anyway goes straight to the connection.
		r.Body = io.NopCloser(io.MultiReader(buffered, hungUp{}))
		next.ServeHTTP(out, r)
	})
}

// hungUp keeps the end of the connection from passing for a client that still wants its answers.
type hungUp struct{}

func (hungUp) Read([]byte) (int, error) { return 0, errHungUp }

// Response is an http.ResponseWriter, with what an http.ResponseController looks for.
type Response struct {
	conn    net.Conn // Nil after Take.
	in      *bufio.Reader
	header  http.Header
	pending *bufio.Writer // Nil after a Flush, so that an idle stream holds no buffer.
	failed  error         // Of a Flush, kept for the next Write.
}

// Take gives the caller the connection, to use and close by itself, and what has been read from it
// beyond the request. Nothing may have been written, and the response must not be used afterwards.
func (r *Response) Take() (conn net.Conn, early []byte) {
	conn, r.conn = r.conn, nil
	early, _ = r.in.Peek(r.in.Buffered())
	return conn, early
}

func (r *Response) close() {
	if r.conn != nil {
		r.Flush()
		_ = r.conn.Close()
	}
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bufferBytes) }}

func (r *Response) Write(p []byte) (int, error) {
	if r.failed != nil {
		return 0, r.failed
	}
	if r.pending == nil {
		r.pending = writers.Get().(*bufio.Writer)
		r.pending.Reset(r.conn)
	}
	return r.pending.Write(p)
}

func (r *Response) Flush() {
	if r.pending == nil {
		return
	}
	r.failed = r.pending.Flush()
	r.pending.Reset(nil)
	writers.Put(r.pending)
	r.pending = nil
}

func (r *Response) Header() http.Header                { return r.header }
func (r *Response) WriteHeader(int)                    {}
func (r *Response) SetReadDeadline(t time.Time) error  { return r.conn.SetReadDeadline(t) }
func (r *Response) SetWriteDeadline(t time.Time) error { return r.conn.SetWriteDeadline(t) }
