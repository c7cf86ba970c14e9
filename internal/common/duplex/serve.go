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
	"time"
)

const (
	// Protocol is the value of the Upgrade header.
	Protocol    = "connect-stream"
	bufferBytes = 32 << 10
)

var errHungUp = errors.New("the client closed the connection")

// Serve shows next a request that asks for the upgrade as if it had come by HTTP/2. Its status
// and headers go nowhere, since a stream reports its errors in its last message.
func Serve(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 1 || !strings.EqualFold(r.Header.Get("Upgrade"), Protocol) {
			next.ServeHTTP(w, r)
			return
		}
		conn, early, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer conn.Close()
		out := &response{conn: conn, Writer: bufio.NewWriterSize(conn, bufferBytes), header: http.Header{}}
		_, _ = out.WriteString("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + Protocol + "\r\n\r\n")
		out.Flush()
		defer out.Flush()

		r = r.Clone(r.Context())
		r.ProtoMajor, r.ProtoMinor, r.ContentLength = 2, 0, -1
		sent := io.LimitReader(early, int64(early.Reader.Buffered()))
		r.Body = io.NopCloser(bufio.NewReaderSize(io.MultiReader(sent, conn, hungUp{}), bufferBytes))
		next.ServeHTTP(out, r)
	})
}

// hungUp keeps the end of the connection from passing for a client that still wants its answers.
type hungUp struct{}

func (hungUp) Read([]byte) (int, error) { return 0, errHungUp }

// response is an http.ResponseWriter, with what an http.ResponseController looks for.
type response struct {
	*bufio.Writer // It keeps an error for the next Write.
	conn          net.Conn
	header        http.Header
}

func (r *response) Header() http.Header                { return r.header }
func (r *response) WriteHeader(int)                    {}
func (r *response) Flush()                             { _ = r.Writer.Flush() }
func (r *response) SetReadDeadline(t time.Time) error  { return r.conn.SetReadDeadline(t) }
func (r *response) SetWriteDeadline(t time.Time) error { return r.conn.SetWriteDeadline(t) }
