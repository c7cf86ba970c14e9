//go:build proxies

package proxies

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

// A driver turns lines into calls of one SDK. test/conformance/README.md has its protocol.
type driver struct {
	t     *testing.T
	argv  []string
	in    *json.Encoder
	lines chan object
	calls int // How often the SDK has called the provider.
}

func startDriver(t *testing.T, argv []string, env ...string) *driver {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), env...)
	d := &driver{t: t, argv: argv, in: json.NewEncoder(must(cmd.StdinPipe())), lines: make(chan object, 16)}
	out := json.NewDecoder(must(cmd.StdoutPipe()))
	start(t, cmd)
	go func() {
		defer close(d.lines)
		for {
			var line object
			if out.Decode(&line) != nil {
				return
			}
			d.lines <- line
		}
	}()
	return d
}

// expect sends a command, plays the provider until it is answered, and checks one field of the answer.
func (d *driver) expect(command object, field string, want any) {
	d.t.Helper()
	command["id"] = 1
	go d.in.Encode(command) //nolint:errcheck // A driver that is dead, or does not read, gives no reply.
	for {
		line := d.next()
		if line["ask"] == nil {
			if line[field] != want {
				d.t.Fatalf("%s of %v was answered with %v, want %s = %v", command["op"], command["task"], line, field, want)
			}
			return
		}
		if line["ask"] == "call" {
			d.calls++
		}
		_ = d.in.Encode(object{"op": "answer", "n": line["n"], "receipt": receipt(d.calls)})
	}
}

func receipt(call int) string { return fmt.Sprint("booking-", call) }

func (d *driver) next() object {
	select {
	case line, open := <-d.lines:
		if !open {
			d.t.Fatal("the driver exited")
		}
		return line
	case <-time.After(patience):
		d.t.Fatalf("%s gave no reply after %d calls", d.argv, d.calls)
		return nil
	}
}
