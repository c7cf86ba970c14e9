package conformance

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"sync"
	"testing"
)

// process is a running driver.
type process struct {
	cmd *exec.Cmd

	mu      sync.Mutex
	in      *json.Encoder
	sent    int
	pending map[int]*request
}

// request is a command that was sent to a driver.
type request struct {
	id     int
	to     *process
	args   fields
	reply  chan fields // Closed if the driver exits first.
	hanged chan fields // The question of a call that hangs.
	calls  int         // Guarded by the providers' mutex.
}

// spawn starts a driver, and passes its questions to asked, with the request that each
// belongs to if there is one.
func spawn(t *testing.T, argv, env []string, asked func(*process, *request, fields)) *process {
	p := &process{cmd: exec.Command(argv[0], argv[1:]...), pending: map[int]*request{}}
	var stderr bytes.Buffer
	p.cmd.Env, p.cmd.Stderr = append(os.Environ(), env...), &stderr
	in, _ := p.cmd.StdinPipe() // These fail only when out of descriptors, and then so does Start.
	out, _ := p.cmd.StdoutPipe()
	if err := p.cmd.Start(); err != nil {
		t.Fatal(err)
	}
	p.in = json.NewEncoder(in)
	var reading sync.WaitGroup
	reading.Go(func() {
		lines := json.NewDecoder(out)
		lines.UseNumber()
		for f := (fields{}); lines.Decode(&f) == nil; f = (fields{}) {
			p.mu.Lock()
			r := p.pending[f.number("id")]
			if f["ask"] == nil {
				delete(p.pending, f.number("id"))
			}
			p.mu.Unlock()
			if f["ask"] != nil {
				asked(p, r, f)
			} else if r != nil {
				r.reply <- f
			}
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, r := range p.pending {
			close(r.reply)
		}
	})
	t.Cleanup(func() {
		_ = p.cmd.Process.Kill() // The scenario may have done so.
		reading.Wait()
		_ = p.cmd.Wait()
		if t.Failed() && stderr.Len() > 0 {
			t.Logf("a driver's stderr:\n%.6000s", &stderr)
		}
	})
	return p
}

func (p *process) send(op string, args fields) *request {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sent++
	r := &request{id: p.sent, to: p, args: args, reply: make(chan fields, 1), hanged: make(chan fields, 1)}
	args["id"], args["op"] = r.id, op
	p.pending[r.id] = r
	_ = p.in.Encode(args) // A dead driver shows as a missing reply.
	return r
}

// answer does not block, so that the reader of a driver's output never waits for its input.
func (p *process) answer(question, answer fields) {
	answer["op"], answer["n"] = "answer", question["n"]
	go func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		_ = p.in.Encode(answer)
	}()
}
