package mcpproxy

import (
	"bufio"
	"bytes"
	"io"
	"slices"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"

	"intentledger/internal/tools/rules"
)

// An eventSieve reads the server-sent events that answer one call. It notes the call's response, and
// drops any event that is no JSON-RPC message, such as one that was cut short.
type eventSieve struct {
	room   *rules.Metered
	lines  *bufio.Reader
	body   io.Closer
	id     jsonrpc.ID
	answer *incoming
	ended  sync.Once

	hasResponse bool
	sound       []byte // What has yet to be handed on.
	err         error  // What comes after that.
}

func newEventSieve(events *rules.Metered, body io.Closer, id jsonrpc.ID, answer *incoming) *eventSieve {
	return &eventSieve{room: events, lines: bufio.NewReader(events), body: body, id: id, answer: answer}
}

func (s *eventSieve) Read(into []byte) (int, error) {
	for len(s.sound) == 0 {
		if s.err != nil {
			return 0, s.err
		}
		if !s.hasResponse {
			s.room.Restart()
		}
		s.sound = s.nextEvent()
	}
	n := copy(into, s.sound)
	s.sound = s.sound[n:]
	return n, nil
}

// nextEvent returns nil for one that is dropped.
func (s *eventSieve) nextEvent() (event []byte) {
	var data []byte
	for line := []byte("?"); len(line) > 0 && s.err == nil; {
		line, s.err = s.lines.ReadBytes('\n')
		line = bytes.TrimRight(line, "\r\n")
		if name, value, _ := bytes.Cut(line, []byte(":")); string(name) == "data" {
			data = append(append(data, value...), ' ') // In JSON that is as good as a line break.
		} else if len(line) > 0 {
			event = append(append(event, line...), '\n')
		}
	}
	if data = bytes.TrimSpace(data); len(data) > 0 {
		message, err := jsonrpc.DecodeMessage(data)
		if err != nil {
			return nil
		}
		if response, isResponse := message.(*jsonrpc.Response); isResponse && response.ID == s.id {
			s.hasResponse = true
			s.end(response)
		}
		event = slices.Concat(event, []byte("data: "), data, []byte("\n"))
	}
	return append(event, '\n')
}

func (s *eventSieve) end(response *jsonrpc.Response) {
	s.ended.Do(func() {
		s.answer.response = response
		close(s.answer.done)
	})
}

func (s *eventSieve) Close() error {
	s.end(nil)
	return s.body.Close()
}
