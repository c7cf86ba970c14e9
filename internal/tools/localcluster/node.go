package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// stopTimeout is how long a node may take to end after SIGTERM before it is killed.
	stopTimeout = 15 * time.Second
	tailLines   = 30
)

// A Node is a member of a local cluster. Its methods are safe for concurrent use, and reach
// only a process that its own Start began.
type Node struct {
	Name, Rack, Addr string
	Data             string // Its folder.
	LogFile          string // The output of all its runs.
	Argv             []string
	Removed          bool // It was no member when the cluster was resumed.

	peerAddr string
	cpus     []int
	starting sync.Mutex
	last     atomic.Pointer[run]
}

// A run is one process of a node.
type run struct {
	process *os.Process
	paused  atomic.Bool
	ended   chan struct{}
	err     error // Set before ended closes.
}

// Pid returns the id of the node's latest process.
func (n *Node) Pid() int { return n.last.Load().process.Pid }

// Running reports whether the node's process exists, paused or not.
func (n *Node) Running() bool {
	r := n.last.Load()
	if r == nil {
		return false
	}
	select {
	case <-r.ended:
		return false
	default:
		return true
	}
}

func (n *Node) awake() bool { return n.Running() && !n.last.Load().paused.Load() }

// Wait waits for the node's latest process to end, and returns nil if it exited with 0.
func (n *Node) Wait() error {
	r := n.last.Load()
	<-r.ended
	return r.err
}

// Start starts the node's process. It does not wait for it to listen.
func (n *Node) Start() error {
	n.starting.Lock()
	defer n.starting.Unlock()
	if n.Running() {
		return fmt.Errorf("%s is already running", n.Name)
	}
	log, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(n.Argv[0], n.Argv[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	r := &run{ended: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The child inherits this thread's CPUs and dies with it, so the thread is given to
		// nothing else and lasts as long as the child.
		runtime.LockOSThread()
		err := spawn(cmd, n.cpus)
		started <- err
		if err == nil {
			r.err = cmd.Wait()
			close(r.ended)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	r.process = cmd.Process
	n.last.Store(r)
	return nil
}

// Kill ends the node without warning, if it runs, and waits until it is gone.
func (n *Node) Kill() error {
	r := n.last.Load()
	if err := r.process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	<-r.ended
	return nil
}

// Terminate asks the node to end, if it runs, and waits until it has. It returns an error
// if the node did not end cleanly.
func (n *Node) Terminate() error {
	if !n.Running() {
		return nil
	}
	r := n.last.Load()
	// These fail only if the process has just ended, and then r.err says how.
	_ = r.process.Signal(syscall.SIGTERM)
	_ = r.process.Signal(resumeSignal)
	defer time.AfterFunc(stopTimeout, func() { _ = r.process.Kill() }).Stop()
	<-r.ended
	return r.err
}

// Pause freezes the node. Its threads run on until they meet the signal, so it waits for that.
func (n *Node) Pause() error {
	if err := n.setPaused(true, pauseSignal); err != nil {
		return err
	}
	return awaitStop(n.Pid())
}

// Resume lets a paused node go on.
func (n *Node) Resume() error { return n.setPaused(false, resumeSignal) }

func (n *Node) setPaused(paused bool, signal os.Signal) error {
	r := n.last.Load()
	if err := r.process.Signal(signal); err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	r.paused.Store(paused)
	return nil
}

// LogTail returns the last lines of the node's output.
func (n *Node) LogTail() string {
	data, err := os.ReadFile(n.LogFile)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(lines[max(0, len(lines)-tailLines):], "\n")
}

// reportExit calls fail if the node ends before ctx does.
func (n *Node) reportExit(ctx context.Context, fail func(error)) {
	select {
	case <-n.last.Load().ended:
		fail(fmt.Errorf("%s ended while the cluster was starting; %s ends with:\n%s", n.Name, n.LogFile, n.LogTail()))
	case <-ctx.Done():
	}
}
