package clustertest

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster"
)

// A Relay is a process of intentledger relay. It keeps its address when it is started again.
type Relay struct {
	Addr string

	t       testing.TB
	cluster *localcluster.Cluster
	process *exec.Cmd
}

// StartRelay runs a relay until the test ends.
func StartRelay(t testing.TB, c *localcluster.Cluster) *Relay {
	t.Helper()
	port, held, err := localcluster.ReservePorts(0, 1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = held[0].Close() })
	r := &Relay{Addr: fmt.Sprint("127.0.0.1:", port), t: t, cluster: c}
	if err := r.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Kill)
	return r
}

// Start returns once the relay listens. Its environment has the operator's key, which it must never use.
func (r *Relay) Start() error {
	credentials := r.cluster.Credentials
	r.process = exec.Command(Binary(r.t, "intentledger"), "relay", "--addr", strings.Join(r.cluster.Addrs(), ","), "--listen", r.Addr)
	r.process.Env, r.process.Stderr = append(os.Environ(), "INTENTLEDGER_CA="+credentials.CAFile, "INTENTLEDGER_KEY="+credentials.Key), os.Stderr
	out, err := r.process.StdoutPipe()
	if err == nil {
		err = r.process.Start()
	}
	if err == nil {
		_, err = bufio.NewReader(out).ReadString('\n')
	}
	if err != nil {
		return fmt.Errorf("the relay did not start: %w", err)
	}
	return nil
}

// Kill ends the relay without warning, if it runs, and waits until it is gone.
func (r *Relay) Kill() {
	if r.Signal(os.Kill) == nil {
		_ = r.process.Wait()
	}
}

// Signal can freeze the relay, and wake it.
func (r *Relay) Signal(s os.Signal) error { return r.process.Process.Signal(s) }
