package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	ledgerv1 "intentledger/api/intentledger/v1"
)

// A stream is an upgraded connection to one node, as docs/api.md describes it. Operations that
// are ready together share a message.
type stream struct {
	out     chan *ledgerv1.ExchangeRequest
	life    context.Context
	end     context.CancelCauseFunc
	lastID  atomic.Uint64
	waiting sync.Map // From an id to the channel for its result.
}

// streamTo returns the node's stream, or nil while it has none. It starts to open one if need be.
func (c *client) streamTo(node string) *stream {
	known, tried := c.streams.LoadOrStore(node, (*stream)(nil))
	if !tried {
		go func() {
			defer c.streams.Delete(node)
			c.holdStream(node)
		}()
	}
	return known.(*stream)
}

func (c *client) holdStream(node string) {
	s := &stream{out: make(chan *ledgerv1.ExchangeRequest, 256)}
	s.life, s.end = context.WithCancelCause(context.Background())
	defer s.end(nil)
	post, err := c.post(s.life, node+"/intentledger.v1.Stream/Exchange", "application/connect+proto", nil)
	if err != nil {
		return
	}
	post.Header.Set("Connection", "Upgrade")
	post.Header.Set("Upgrade", "connect-stream")
	res, err := c.http.Do(post)
	if err != nil {
		return
	}
	defer res.Body.Close()
	if conn, upgraded := res.Body.(io.ReadWriter); upgraded {
		c.streams.Store(node, s)
		go func() { s.end(s.write(conn)) }()
		go func() { s.end(s.read(bufio.NewReader(conn))) }()
		<-s.life.Done()
	}
}

func (s *stream) write(conn io.Writer) error {
	for {
		select {
		case <-s.life.Done():
			return nil
		case batch := <-s.out:
			for range len(s.out) {
				proto.Merge(batch, <-s.out)
			}
			frame, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 5), batch)
			if err != nil {
				return err
			}
			binary.BigEndian.PutUint32(frame[1:], uint32(len(frame)-5))
			if _, err := conn.Write(frame); err != nil {
				return err
			}
		}
	}
}

func (s *stream) read(conn io.Reader) error {
	for {
		var header [5]byte
		if _, err := io.ReadFull(conn, header[:]); err != nil {
			return err
		}
		body := make([]byte, binary.BigEndian.Uint32(header[1:]))
		if _, err := io.ReadFull(conn, body); err != nil {
			return err
		}
		if header[0] != 0 {
			return fmt.Errorf("the stream ended: %s", body)
		}
		var batch ledgerv1.ExchangeResponse
		if err := proto.Unmarshal(body, &batch); err != nil {
			panic(fmt.Sprint("a node sent a malformed message: ", err))
		}
		for _, result := range batch.Results {
			waiter, asked := s.waiting.LoadAndDelete(result.Id)
			if !asked {
				panic(fmt.Sprint("a node sent a second result, or one for no operation: ", result))
			}
			waiter.(chan *ledgerv1.Result) <- result
		}
	}
}

// exchange is the unary exchange's twin, so the same model judges both.
func (s *stream) exchange(ctx context.Context, e *event, body []byte) error {
	field, op, done := strings.ToLower(e.Method[:1])+e.Method[1:], &ledgerv1.Op{}, make(chan *ledgerv1.Result, 1)
	if err := protojson.Unmarshal(fmt.Appendf(nil, `{"id":%d,%q:%s}`, s.lastID.Add(1), field, body), op); err != nil {
		panic(err)
	}
	s.waiting.Store(op.Id, done)
	s.enqueue(&ledgerv1.ExchangeRequest{Ops: []*ledgerv1.Op{op}})
	select {
	case <-s.life.Done():
		return context.Cause(s.life)
	case <-ctx.Done():
		s.enqueue(&ledgerv1.ExchangeRequest{Abandon: []uint64{op.Id}})
		return ctx.Err()
	case result := <-done:
		if failure := result.GetError(); failure != nil {
			e.failed(connect.Code(failure.Code).String(), failure.Message, failure.Refusal)
			return nil
		}
		var fields map[string]json.RawMessage
		text := protojson.Format(result)
		if e.Outcome = ok; json.Unmarshal([]byte(text), &fields) != nil || e.readReply(fields[field]) != nil {
			e.Outcome, e.Message = malformed, text
		}
		return nil
	}
}

func (s *stream) enqueue(message *ledgerv1.ExchangeRequest) {
	select {
	case s.out <- message:
	default:
		s.end(io.ErrShortWrite)
	}
}
