package mcpproxy

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

// exitWait is how long a command has to end once its input is closed, and again after SIGTERM.
const exitWait = 5 * time.Second

// A pipeTransport reaches an upstream command. The MCP SDK's own would end the session, with all its calls, over one long line.
type pipeTransport struct {
	argv    []string
	maxLine int
	log     *slog.Logger
}

func (t pipeTransport) Connect(ctx context.Context) (mcp.Connection, error) {
	running, terminate := context.WithCancel(context.WithoutCancel(ctx))
	cmd := exec.CommandContext(running, t.argv[0], t.argv[1:]...)
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, exitWait
	cmd.Stderr = os.Stderr
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "INTENTLEDGER_KEY=") })
	output, err := cmd.StdoutPipe()
	var input io.WriteCloser
	if err == nil {
		input, err = cmd.StdinPipe()
	}
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		terminate()
		return nil, err
	}
	lines := &lineSieve{lines: bufio.NewReaderSize(output, 64<<10), limit: t.maxLine, log: t.log}
	conn, err := (&mcp.IOTransport{Reader: io.NopCloser(lines), Writer: commandInput{input, cmd, terminate}, MaxLineLength: noLimit}).Connect(ctx)
	return pipeConn{conn}, err
}

type commandInput struct {
	io.WriteCloser
	cmd       *exec.Cmd
	terminate func()
}

// Close ends the command, in the steps that MCP prescribes.
func (c commandInput) Close() error {
	defer c.terminate()
	defer time.AfterFunc(exitWait, c.terminate).Stop()
	return errors.Join(c.WriteCloser.Close(), c.cmd.Wait())
}

// A lineSieve drops each line that is over its limit, without keeping it. The call that it answers then times out.
type lineSieve struct {
	lines *bufio.Reader
	limit int
	log   *slog.Logger
	ready []byte // What has yet to be handed on.
	err   error  // What comes after that.
}

func (s *lineSieve) Read(into []byte) (int, error) {
	for len(s.ready) == 0 {
		if s.err != nil {
			return 0, s.err
		}
		s.ready = s.nextLine()
	}
	n := copy(into, s.ready)
	s.ready = s.ready[n:]
	return n, nil
}

func (s *lineSieve) nextLine() (line []byte) {
	size := 0
	for s.err = bufio.ErrBufferFull; errors.Is(s.err, bufio.ErrBufferFull); {
		var piece []byte
		piece, s.err = s.lines.ReadSlice('\n')
		if size += len(piece); size <= s.limit {
			line = append(line, piece...)
		}
	}
	if size > s.limit {
		s.log.Warn("a message from the upstream is too large, and was dropped", "bytes", size, "limit", s.limit)
		return nil
	}
	return line
}

// A pipeConn heeds a write's context. The MCP SDK does not once the pipe is full, so a command
// that has stopped reading would hold a call, and its step, past every timeout.
type pipeConn struct{ mcp.Connection }

// Write leaves at most one write behind, since those that wait for their turn end with their contexts.
func (c pipeConn) Write(ctx context.Context, msg jsonrpc.Message) error {
	if sent, isRequest := msg.(*jsonrpc.Request); isRequest {
		beginDelivery(ctx, sent.Method)
	}
	written := make(chan error, 1)
	go func() { written <- c.Connection.Write(ctx, msg) }()
	select {
	case err := <-written:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
