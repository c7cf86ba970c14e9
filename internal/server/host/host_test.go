package host_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/host"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
	"intentledger/internal/tools/localcluster"
)

type cluster struct {
	*testing.T
	configs []host.Config
	hosts   []*host.Host
}

func newCluster(t *testing.T, nodes int) *cluster {
	c := &cluster{T: t}
	for range nodes {
		c.add()
	}
	t.Cleanup(func() {
		for i := range c.hosts {
			c.stop(i)
		}
	})
	c.until("all nodes meet", func() bool { return len(c.status(nodes-1).Nodes) == nodes })
	if reply := c.retry(nodes-1, &wire.Command{Kind: &wire.Command_Init{Init: &v1.InitRequest{}}}); len(reply.Init.GetMembers()) != nodes {
		t.Fatalf("init: %v", reply)
	}
	return c
}

func (c *cluster) add() {
	port, held, err := localcluster.ReservePorts(0, 1)
	if err != nil {
		c.Fatal(err)
	}
	c.Cleanup(func() { _ = held[0].Close() })
	i := len(c.hosts)
	addr, name := fmt.Sprint("127.0.0.1:", port), fmt.Sprint("n", i)
	c.configs, c.hosts = append(c.configs, host.Config{
		Dir: c.TempDir(), Name: name, Rack: name, Addr: name, PeerListen: addr, PeerAddr: addr, RepairAfter: 3 * time.Second,
		ScrubEvery: time.Second,
		Log:        slog.New(slog.NewTextHandler(c.Output(), nil)).With("node", name),
	}), append(c.hosts, nil)
	c.configs[i].Join = []string{c.configs[0].PeerAddr}
	c.start(i)
}

func (c *cluster) start(i int) {
	var err error
	if c.hosts[i], err = host.Start(c.configs[i]); err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) stop(i int) {
	if c.hosts[i] != nil {
		if err := c.hosts[i].Stop(context.Background()); err != nil {
			c.Error(err)
		}
		c.hosts[i] = nil
	}
}

func (c *cluster) call(i int, command *wire.Command) *wire.Reply {
	replies := make(chan *wire.Reply, 1)
	c.hosts[i].Submit(&node.Call{Command: command, Done: func(r *wire.Reply) { replies <- r }})
	return <-replies
}

func (c *cluster) until(what string, done func() bool) {
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (c *cluster) retry(i int, command *wire.Command) (reply *wire.Reply) {
	c.until("a majority answers", func() bool {
		reply = c.call(i, command)
		return reply.Result.GetError().GetCode() != uint32(connect.CodeUnavailable)
	})
	return reply
}

func (c *cluster) status(i int) *v1.StatusResponse {
	return c.call(i, &wire.Command{Kind: &wire.Command_Status{Status: &v1.StatusRequest{}}}).Status
}

func (c *cluster) healed() bool {
	status := c.status(len(c.hosts) - 1)
	for _, p := range append(status.Partitions, status.Directory) {
		for _, r := range p.GetReplicas() {
			if len(p.MovingTo) > 0 || r.WaitsFor != "" || r.Role == "unreachable" {
				return false
			}
		}
	}
	return status.Serving
}

func (c *cluster) do(i int, op *v1.Op) *v1.Result {
	if err := ledger.Prepare(op); err != nil {
		c.Fatal(err)
	}
	result := c.retry(i, wire.ForOp("", op)).Result
	if result.GetError() != nil {
		c.Fatalf("%v: %v", op, result)
	}
	return result
}

func (c *cluster) begin(i int, task string) *v1.BeginResponse {
	return c.do(i, &v1.Op{Request: &v1.Op_Begin{Begin: &v1.BeginRequest{Task: task, Step: "s", AttemptId: "a", LeaseMs: 60_000}}}).GetBegin()
}

func (c *cluster) finishTasks(n int) {
	for i := range n {
		task := fmt.Sprint("task-", i)
		attempt := c.begin(i%len(c.hosts), task).Attempt
		c.do(0, &v1.Op{Request: &v1.Op_Finish{Finish: &v1.FinishRequest{Attempt: attempt, Result: []byte(task)}}})
	}
}

func (c *cluster) wantFinished(via, n int) {
	for i := range n {
		task := fmt.Sprint("task-", i)
		if got := c.begin(via, task); !got.Done || string(got.Result) != task {
			c.Fatalf("%s is not finished: %v", task, got)
		}
	}
}

func TestWritesSurviveTheRestartOfEveryNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.finishTasks(40)
	for i := range c.hosts {
		c.stop(i)
	}
	for i := range c.hosts {
		c.start(i)
	}
	c.wantFinished(3, 40)
}

func TestEveryDiskCanBeLostInTurn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.finishTasks(40)
	for i := range c.hosts {
		c.until("no replica waits", c.healed)
		c.stop(i)
		if i == 1 {
			damage(t, c.configs[i].Dir)
		} else if err := os.RemoveAll(c.configs[i].Dir); err != nil {
			t.Fatal(err)
		}
		c.start(i)
	}
	c.wantFinished(2, 40)
}

// damage overwrites the start of every file in the data folder's subfolders.
func damage(t *testing.T, dir string) {
	files, _ := filepath.Glob(filepath.Join(dir, "*", "*"))
	if len(files) == 0 {
		t.Fatal("nothing to damage")
	}
	for _, name := range files {
		if f, err := os.OpenFile(name, os.O_WRONLY, 0); err == nil {
			_, err = f.Write(make([]byte, 64))
			if f.Close(); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestAFolderServesOnlyItsOwnNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.stop(0)
	other := c.configs[0]
	other.Name = "n1"
	if _, err := host.Start(other); err == nil {
		t.Fatal("a node started on another's folder")
	}
}

func TestDataOutlivesAllTheFirstNodes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.finishTasks(40)
	for range 3 {
		c.add()
	}
	c.until("the new nodes are members", func() bool { return c.status(5).Cluster != "" && len(c.status(5).Nodes) == 6 && c.healed() })
	for i := range 2 {
		name := c.configs[i].Name
		c.retry(5, &wire.Command{Kind: &wire.Command_Drain{Drain: &v1.DrainRequest{Node: name}}})
		c.until("it can be removed", func() bool {
			return c.retry(5, &wire.Command{Kind: &wire.Command_Remove{Remove: &v1.RemoveRequest{Node: name}}}).Result == nil
		})
		c.until("it knows that it was removed", func() bool { return c.status(i).Cluster == "" })
	}
	c.until("nothing moves", c.healed)
	c.stop(2)
	c.until("the stopped node's replicas are rebuilt", c.healed)
	c.stop(3)
	c.wantFinished(5, 40)
}

func TestALeaderAsksForRoomForEachForwardAndGivesItBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var admitted, held atomic.Int64
	var full atomic.Bool
	for _, h := range c.hosts {
		h.LimitForwards(func(*wire.Command) (func(), *v1.Error) {
			if full.Load() {
				return nil, &v1.Error{Code: uint32(connect.CodeResourceExhausted), Message: "no room"}
			}
			admitted.Add(1)
			held.Add(1)
			return func() { held.Add(-1) }, nil
		})
	}
	c.finishTasks(20)
	if admitted.Load() == 0 {
		t.Fatal("no forward was counted")
	}
	c.until("all room is given back", func() bool { return held.Load() == 0 })

	full.Store(true)
	read := &v1.Op{Request: &v1.Op_GetTask{GetTask: &v1.GetTaskRequest{Task: "task-0"}}}
	refusals := 0
	for i := range c.hosts {
		if c.retry(i, wire.ForOp("", read)).Result.GetError().GetMessage() == "no room" {
			refusals++
		}
	}
	if refusals == 0 {
		t.Error("a full leader served forwards")
	}
}
