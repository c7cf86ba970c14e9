package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func until(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(90 * time.Second); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// A site is a cluster, with the clients of one key.
type site struct {
	*localcluster.Cluster
	t      *testing.T
	creds  apiclient.Credentials
	api    *apiclient.Client // Of the first node.
	ledger *client.Client
	env    []string // What its commands get, besides the key.
}

// newSite starts nodes. Unless they are to stay empty, it sets the provider "hotel".
func newSite(t *testing.T, o localcluster.Options) *site {
	t.Helper()
	cluster := clustertest.StartWith(t, o)
	s := (&site{Cluster: cluster, t: t}).as(cluster.Credentials.Key)
	if !o.Empty {
		must(t, s.ledger.SetProvider(t.Context(), client.Provider{Name: "hotel"}))
	}
	return s
}

func (s *site) as(key string) *site {
	s = &site{Cluster: s.Cluster, t: s.t, creds: apiclient.Credentials{Key: key, CAFile: s.Credentials.CAFile}}
	var err error
	s.api, err = apiclient.New(s.Nodes[0].Addr, s.creds)
	must(s.t, err)
	s.t.Cleanup(s.api.Close)
	s.ledger, err = client.New(client.Options{Addrs: s.Addrs(), Key: key, CAFile: s.creds.CAFile})
	must(s.t, err)
	s.t.Cleanup(s.ledger.Close)
	return s
}

// A run is a process of intentledger.
type run struct {
	t      *testing.T
	cmd    *exec.Cmd
	output bytes.Buffer
}

// start runs a command at the first node. It is killed when the test ends.
func (s *site) start(command string, args ...string) *run {
	r := &run{t: s.t}
	r.cmd = exec.CommandContext(s.t.Context(), clustertest.Binary(s.t, "intentledger"), slices.Concat(strings.Fields(command), []string{"--addr", s.Nodes[0].Addr}, args)...)
	r.cmd.Env = append([]string{"INTENTLEDGER_KEY=" + s.creds.Key, "INTENTLEDGER_CA=" + s.creds.CAFile}, s.env...)
	r.cmd.Stdout, r.cmd.Stderr = &r.output, &r.output
	must(s.t, r.cmd.Start())
	s.t.Cleanup(func() {
		if r.cmd.ProcessState == nil {
			_ = r.cmd.Wait()
			s.t.Logf("%v was still running:\n%s", r.cmd.Args[1:], &r.output)
		}
	})
	return r
}

// want waits for the process, and checks its exit code and what it said.
func (r *run) want(code int, says ...string) {
	r.t.Helper()
	_ = r.cmd.Wait() // The code says it all.
	for _, text := range append(says, "") {
		if r.cmd.ProcessState.ExitCode() != code || !strings.Contains(r.output.String(), text) {
			r.t.Fatalf("%v exited with %d; want %d and %q in:\n%s", r.cmd.Args[1:], r.cmd.ProcessState.ExitCode(), code, text, &r.output)
		}
	}
}

// kill fails the test if the process had ended by itself.
func (r *run) kill() {
	r.t.Helper()
	must(r.t, r.cmd.Process.Kill())
	r.want(-1)
}

func (s *site) backUp(dir string) {
	s.t.Helper()
	s.start("backup", "--to", dir).want(0, "has all that cluster")
}

// releaseHold first waits until every partition has logged its hold. The command rightly refuses one that begins after it does.
func (s *site) releaseHold() {
	s.t.Helper()
	read(s.t, s.api.Admin.ReleaseHold, &v1.ReleaseHoldRequest{})
	s.start("release-hold", "--accept-data-loss").want(0)
}

func (s *site) held() bool {
	s.t.Helper()
	return len(read(s.t, s.api.Admin.ReleaseHold, &v1.ReleaseHoldRequest{}).Partitions) > 0
}

// restore starts a new cluster from a backup.
func restore(t *testing.T, dir string, o localcluster.Options, args ...string) *site {
	t.Helper()
	o.Empty = true
	s := newSite(t, o)
	s.start("restore", append(args, "--from", dir)...).want(0, "The backup's time is", "The cluster is held", "release-hold")
	return s
}

// timeOf reads a backup's time as a monitoring script would. It is zero while there is none.
func timeOf(t *testing.T, dir string) time.Time {
	var manifest struct{ Time time.Time }
	if data, err := os.ReadFile(filepath.Join(dir, "backup.json")); err == nil {
		must(t, json.Unmarshal(data, &manifest))
	}
	return manifest.Time
}

// filesOf returns the size of each file in a folder.
func filesOf(t *testing.T, dir string) (sizes map[string]int64, total int64) {
	entries, err := os.ReadDir(dir)
	must(t, err)
	sizes = map[string]int64{}
	for _, entry := range entries {
		info, err := entry.Info()
		must(t, err)
		sizes[entry.Name()], total = info.Size(), total+info.Size()
	}
	return sizes, total
}

func copyOf(t *testing.T, dir string) string {
	copied := filepath.Join(t.TempDir(), "copy")
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

// A booking is one effect that was acknowledged.
type booking struct {
	task, token string
	at          time.Time
}

// book runs a step that makes one effect. The step's name is also the intent's subject.
func (s *site) book(ctx context.Context, task, step string, request []byte) (booking, error) {
	token, err := s.ledger.Run(ctx, client.Step{Task: task, Name: step, Lease: time.Minute}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		stay, err := a.Perform(ctx, client.Effect{
			Intent: &client.Intent{Kind: "lodging", Subject: step}, Provider: "hotel", Request: request,
			Call: func(_ context.Context, g *client.Grant) ([]byte, error) {
				token, err := g.ReadToken()
				return []byte(token), err
			},
		})
		return stay.GetReceipt(), err
	})
	return booking{task, string(token), time.Now()}, err
}

// bookEach runs a step in each task.
func (s *site) bookEach(tasks []string, step string, requestBytes int) {
	s.t.Helper()
	var group errgroup.Group
	group.SetLimit(32)
	for _, task := range tasks {
		group.Go(func() error {
			_, err := s.book(s.t.Context(), task, step, bytes.Repeat([]byte{'r'}, requestBytes))
			return err
		})
	}
	must(s.t, group.Wait())
}

func names(prefix string, count int) (tasks []string) {
	for i := range count {
		tasks = append(tasks, fmt.Sprint(prefix, "-", i))
	}
	return tasks
}

// A load books until it is stopped, three times in each task, and remembers what was acknowledged.
type load struct {
	t       *testing.T
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	bookings []booking
}

func (s *site) startLoad() *load {
	ctx, cancel := context.WithCancel(s.t.Context())
	l := &load{t: s.t, cancel: cancel}
	s.t.Cleanup(l.stop)
	for worker := range 8 {
		l.running.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				b, err := s.book(ctx, fmt.Sprint("load-", worker, "-", i/3), fmt.Sprint("stay-", i%3), make([]byte, 2000))
				if err != nil && ctx.Err() == nil {
					s.t.Errorf("%s: %v", b.task, err)
				}
				if err == nil {
					l.mu.Lock()
					l.bookings = append(l.bookings, b)
					l.mu.Unlock()
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	return l
}

func (l *load) stop() {
	l.cancel()
	l.running.Wait()
}

func (l *load) before(moment time.Time) (bookings []booking) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, b := range l.bookings {
		if b.at.Before(moment) {
			bookings = append(bookings, b)
		}
	}
	return bookings
}

func (l *load) awaitProgress() {
	l.t.Helper()
	goal := len(l.before(time.Now())) + 200
	until(l.t, "more is booked", func() bool { return len(l.before(time.Now())) >= goal })
}

func (s *site) wantBookings(bookings []booking) {
	s.t.Helper()
	if len(bookings) == 0 {
		s.t.Fatal("nothing was booked")
	}
	for _, b := range bookings {
		effects, err := s.ledger.Effects(s.t.Context(), b.task, 0)
		must(s.t, err)
		found := 0
		for _, e := range effects {
			if e.Claim.Token == b.token && e.Claim.State == v1.ClaimState_CLAIM_STATE_COMMITTED {
				found++
			}
		}
		if found != 1 {
			s.t.Fatalf("%s had %s acknowledged at %s, and reads as %.500v", b.task, b.token, b.at, effects)
		}
	}
}

// record is all that can be read of a task.
func (s *site) record(task string) []proto.Message {
	s.t.Helper()
	described := read(s.t, s.api.Review.DescribeTask, &v1.DescribeTaskRequest{Task: task})
	if !described.Known {
		s.t.Fatalf("%q is unknown", task)
	}
	record := []proto.Message{described}
	for request := (&v1.GetHistoryRequest{Task: task}); described.Closure.GetShrunkAtMs() == 0; {
		page := read(s.t, s.api.Review.GetHistory, request)
		for _, event := range page.Events {
			record = append(record, event)
		}
		if page.NextCursor == 0 {
			break
		}
		request.Cursor = page.NextCursor
	}
	return record
}

// read asks again while the node is unavailable, as a client must: a stall of the machine can cost a leader its place.
func read[Request, Response any](t *testing.T, method func(context.Context, Request) (Response, error), request Request) (response Response) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	must(t, apiclient.Retry(ctx, func() (err error) {
		response, err = method(ctx, request)
		return err
	}))
	return response
}

// wantSame compares tasks that have no live attempt, event by event.
func (s *site) wantSame(original *site, tasks []string) {
	s.t.Helper()
	for _, task := range tasks {
		got, want := s.record(task), original.record(task)
		if len(got) != len(want) {
			s.t.Fatalf("%q has %d events, not %d", task, len(got)-1, len(want)-1)
		}
		for i := range want {
			if !proto.Equal(got[i], want[i]) {
				s.t.Fatalf("%q has %.300v, not %.300v", task, got[i], want[i])
			}
		}
	}
}

// shrink turns a task into a tombstone.
func (s *site) shrink(task string) {
	_, err := s.api.Review.CloseTask(s.t.Context(), &v1.CloseTaskRequest{Task: task, RetentionMs: 1})
	must(s.t, err)
	until(s.t, "the task is a tombstone", func() bool {
		described, err := s.api.Review.DescribeTask(s.t.Context(), &v1.DescribeTaskRequest{Task: task})
		return err == nil && described.Closure.ShrunkAtMs != 0
	})
}

// logged reports whether the first node has said a text.
func (s *site) logged(text string) bool {
	log, err := os.ReadFile(s.Nodes[0].LogFile)
	must(s.t, err)
	return bytes.Contains(log, []byte(text))
}

// loseTheLog moves a cluster of one node to a new node. That is filled from snapshots, so its log
// reaches no further back than a compacted one would. The first node goes on forwarding.
func (s *site) loseTheLog() {
	s.t.Helper()
	_, err := s.Grow("r0")
	must(s.t, err)
	until(s.t, "the new node is a member", func() bool {
		status, err := s.api.Admin.Status(s.t.Context(), &v1.StatusRequest{})
		return err == nil && len(status.Nodes) == len(s.Nodes)
	})
	s.start("drain", "n0").want(0)
}
