package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/server/standby"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func standbyOf(first *site, o localcluster.Options, shape ...string) *site {
	o.Empty = true
	s := newSite(first.t, o)
	s.standby("init", first, shape...).want(0, "is a standby")
	return s
}

func (s *site) standby(command string, first *site, args ...string) *run {
	if command == "follow" || command == "switch" {
		args = append(args, "--spool", s.t.TempDir())
	}
	return s.start("standby "+command, append(args, "--from", strings.Join(first.Addrs(), ","))...)
}

func (s *site) status() *v1.StatusResponse { return read(s.t, s.api.Admin.Status, &v1.StatusRequest{}) }

// awaitCopy returns once the standby says that it has all that has been acknowledged so far.
func (s *site) awaitCopy() {
	s.t.Helper()
	began := time.Now()
	until(s.t, "the standby has caught up", func() bool {
		waited, behind := time.Since(began), s.status().BehindMs
		return behind != nil && int64(*behind) < waited.Milliseconds()
	})
}

func (s *site) spend(task, guest string, amount int64) error {
	_, err := s.ledger.Run(s.t.Context(), client.Step{Task: task, Name: "book"}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		_, err := a.Perform(ctx, client.Effect{
			Intent: &client.Intent{Kind: "lodging", Subject: guest, Span: &client.Span{From: 22_037, To: 22_040}}, Provider: "inn", Request: []byte("room"), Amount: amount,
			Call: func(context.Context, *client.Grant) ([]byte, error) { return []byte(task), nil },
		})
		return nil, err
	})
	return err
}

func TestASwitchUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	first := newSite(t, localcluster.Options{Partitions: 3})
	must(t, first.ledger.SetProvider(t.Context(), client.Provider{Name: "inn"}))
	first.start("feed", "--keep", "1h").want(0)
	first.start("account set", "card", "--limit", "1000", "--currency", "usd").want(0)
	first.start("account require", "--account", "card", "--exclusive", "--provider", "inn").want(0)
	cursor := read(t, first.ledger.Feed, "now").Cursor
	spenders, old := names("spender", 9), names("old", 50)
	first.bookEach(old, "stay", 3000)
	for _, task := range spenders[:4] {
		must(t, first.spend(task, task, 100))
	}
	first.shrink(spenders[0])
	load := first.startLoad()

	second := standbyOf(first, localcluster.Options{}, "--partitions", "7")
	second.start("status").want(1, "STANDBY", "first copy is not finished")
	second.start("standby promote", "--accept-data-loss").want(1, "first copy is not finished")
	second.start("task show", old[0], "--timeout", "1s").want(1, "is a standby")
	follow := second.standby("follow", first)
	second.awaitCopy()
	follow.kill()
	follow = second.standby("follow", first)
	for _, node := range []*localcluster.Node{first.Nodes[1], second.Nodes[2]} {
		must(t, errors.Join(node.Kill(), node.Start()))
		load.awaitProgress()
	}
	for _, task := range spenders[4:] {
		must(t, first.spend(task, task, 100))
	}
	second.awaitCopy()
	second.start("status").want(0, "STANDBY", "behind")

	begin := &v1.BeginRequest{Task: "live", Step: "stay", AttemptId: "once", LeaseMs: 300_000}
	claim := &v1.ClaimRequest{Attempt: read(t, first.api.Ledger.Begin, begin).Attempt, ClaimId: "room", Provider: "hotel", Intent: &v1.Intent{Kind: "lodging"}}
	token, before := read(t, first.api.Ledger.Claim, claim).Claim.Token, first.record(old[0])
	backup := first.start("backup", "--to", t.TempDir(), "--follow")

	second.standby("switch", first, "--max-pause", "1m").want(0, "with every write")
	follow.want(0, "has taken over")
	backup.want(1, "MOVED", "to a new folder")
	second.standby("switch", first).want(0, "with every write")
	first.start("status").want(1, "MOVED")
	if again := read(t, second.api.Ledger.Claim, claim); !again.Granted || again.Claim.Token != token {
		t.Errorf("the claim of %s, repeated: %v", token, again)
	}
	read(t, second.api.Ledger.Commit, &v1.CommitRequest{Attempt: claim.Attempt, Token: token})
	if len(second.record(old[0])) != len(before) {
		t.Errorf("%s is %v", old[0], second.record(old[0]))
	}

	// The old cluster stays sealed through a restart, and sends new clients on.
	for _, node := range first.Nodes {
		must(t, errors.Join(node.Kill(), node.Start()))
	}
	latecomer := first.as("")
	if err := latecomer.spend("dear", "cy", 101); !errors.Is(err, client.ErrOverBudget) {
		t.Errorf("101 more than 900 of 1000: %v", err)
	}
	load.awaitProgress()
	first.Stop()
	load.awaitProgress()
	load.stop()
	second.wantBookings(load.before(time.Now()))
	if err, ok := errors.AsType[*client.Error](latecomer.spend("rival", spenders[0], 10)); !ok || err.Holder.GetTask() != spenders[0] {
		t.Errorf("the slot of a tombstone: %v", err)
	}
	must(t, latecomer.spend("cheap", "cy", 100))
	paid := map[string]int64{}
	until(t, "the old cursor has brought every payment", func() bool {
		page := read(t, first.ledger.Feed, cursor)
		for _, e := range page.Events {
			if e.Kind == v1.FeedKind_FEED_KIND_REPLAYING {
				t.Fatalf("a replay begins: %v", e)
			}
			if e.Paid != 0 {
				paid[e.Task] = e.Paid
			}
		}
		cursor = page.Cursor
		return len(paid) == len(spenders)+1
	})
}

func TestWayfarersAuditIsCleanThroughASwitch(t *testing.T) {
	first := newSite(t, localcluster.Options{Partitions: 4})
	second, dir := standbyOf(first, localcluster.Options{}, "--partitions", "9"), t.TempDir()
	workload, err := os.ReadFile("../../workloads/shared-accounts.json")
	must(t, errors.Join(err, os.WriteFile(dir+"/short.json", bytes.Replace(workload, []byte(`"duration_s": 60`), []byte(`"duration_s": 25`), 1), 0o600)))
	firm := exec.CommandContext(t.Context(), clustertest.Binary(t, "wayfarer"),
		"run", dir+"/short.json", "--scale", "0.3", "--addr", strings.Join(first.Addrs(), ","), "--report", dir+"/report.json")
	firm.Env, firm.Stdout, firm.Stderr = []string{"TMPDIR=" + dir}, t.Output(), t.Output()
	must(t, firm.Start())
	isBusy := func(s *site) func() bool {
		return func() bool {
			return slices.ContainsFunc(s.status().Partitions[0].Replicas, func(r *v1.ReplicaStatus) bool { return r.LiveAttempts > 0 })
		}
	}
	until(t, "the work has begun", isBusy(first))
	time.Sleep(5 * time.Second)
	second.standby("switch", first, "--max-pause", "1m").want(0)
	until(t, "the work goes on", isBusy(second))

	_ = firm.Wait() // It also fails if a busy machine has made it late.
	var report struct {
		Effects int `json:"effects_booked"`
		Audit   map[string]int
	}
	written, err := os.ReadFile(dir + "/report.json")
	must(t, errors.Join(err, json.Unmarshal(written, &report)))
	if report.Effects == 0 || slices.Max(slices.Collect(maps.Values(report.Audit))) > 0 {
		t.Errorf("%+v", report)
	}
}

func TestAPromotionIsARestore(t *testing.T) {
	t.Parallel()
	first := newSite(t, oneNode)
	second := standbyOf(first, oneNode, "--partitions", "5", "--replicas", "1")
	both, err := client.New(client.Options{Addrs: slices.Concat(first.Addrs(), second.Addrs())})
	must(t, err)
	t.Cleanup(both.Close)
	worker := &site{t: t, ledger: both}
	kept, err := worker.book(t.Context(), "kept", "stay", []byte("room"))
	must(t, err)
	live := read(t, first.api.Ledger.Begin, &v1.BeginRequest{Task: "live", Step: "stay", AttemptId: "once", LeaseMs: 300_000}).Attempt
	follow := second.standby("follow", first)
	second.awaitCopy()
	must(t, first.Nodes[0].Kill())

	second.start("standby promote").want(2, "--accept-data-loss")
	second.start("standby promote", "--accept-data-loss").want(0, "The standby's time is", "release-hold")
	if at := time.UnixMilli(second.status().Origin.Arrival.WholeBeforeMs); at.Before(kept.at) || at.After(time.Now()) {
		t.Errorf("it says to reconcile from %s, and the last booking was at %s", at, kept.at)
	}
	second.start("status").want(1, "HELD", "promoted by force")
	worker.wantBookings([]booking{kept})
	second.releaseHold()
	if renewed := read(t, second.api.Ledger.Renew, &v1.RenewRequest{Attempts: []*v1.Attempt{live}}); len(renewed.Fenced) != 1 {
		t.Errorf("an attempt has outlived the promotion: %v", renewed)
	}

	must(t, first.Nodes[0].Start())
	until(t, "the first node listens again", func() bool { return answers(first.Nodes[0]) })
	follow.want(0, "has taken over")
	second.standby("switch", first).want(1, "promoted by force")
	second.standby("promote", first, "--accept-data-loss").want(0, "sealed for good", "is NOT held")
	for _, s := range []*site{worker, first} {
		later, err := s.book(t.Context(), "later", "stay", []byte("room"))
		must(t, err)
		second.wantBookings([]booking{later})
	}
}

// depart does what a switch would, that then dies.
func (s *site) depart(to *site, state v1.DepartureState, pause time.Duration) *v1.Departure {
	return read(s.t, s.api.Standby.Depart, &v1.DepartRequest{
		State: state, Number: s.status().Departure.GetNumber(), PauseMs: uint32(pause.Milliseconds()),
		To: &v1.Successor{Cluster: to.status().Cluster, Addrs: to.Addrs()},
	}).Departure
}

func TestASwitchWhoseCommandDies(t *testing.T) {
	t.Parallel()
	first := newSite(t, oneNode)
	second := standbyOf(first, oneNode, "--partitions", "1", "--replicas", "1")
	load, follow := first.startLoad(), second.standby("follow", first)
	second.awaitCopy()

	first.depart(second, standby.Sealing, 500*time.Millisecond)
	until(t, "it is called off", func() bool { return first.status().Departure.State == standby.CalledOff })
	if late := first.depart(second, standby.Moved, 0); late.State != standby.CalledOff {
		t.Fatalf("a late request has made it %v", late)
	}
	load.awaitProgress()

	sealing := first.depart(second, standby.Sealing, 5*time.Minute)
	until(t, "the standby has the seals", func() bool {
		return standby.Copies(read(t, second.api.Standby.CopyTasks, &v1.CopyTasksRequest{Partition: 1}).Copies).SealedFor(sealing.Number)
	})
	for _, s := range []*site{first, second} {
		_, read := s.api.Ledger.GetTask(t.Context(), &v1.GetTaskRequest{Task: "any"})
		_, set := s.api.Ledger.SetProvider(t.Context(), &v1.SetProviderRequest{Name: "inn"})
		if connect.CodeOf(read) != connect.CodeUnavailable || connect.CodeOf(set) != connect.CodeUnavailable {
			t.Errorf("between the seal and the move: %v, and %v", read, set)
		}
	}
	first.depart(second, standby.Moved, 0)
	follow.want(0, "has taken over")
	load.awaitProgress()
	load.stop()
	second.wantBookings(load.before(time.Now()))
}

// Each try is killed later than the last, so that some die at every step.
func TestASwitchThroughKillsAndOldDisks(t *testing.T) {
	t.Parallel()
	first := newSite(t, localcluster.Options{Partitions: 3})
	second, load := standbyOf(first, localcluster.Options{}, "--partitions", "5"), first.startLoad()
	var oldDisks []string
	for _, node := range first.Nodes[1:] {
		must(t, node.Terminate())
		oldDisks = append(oldDisks, copyOf(t, node.Data))
		must(t, errors.Join(node.Start(), first.WaitServing(t.Context())))
	}
	victims := slices.Concat(first.Nodes[1:], second.Nodes[1:])
	for try := 0; second.status().Origin.Arrival == nil; try++ {
		before, command := first.departure(), second.standby("switch", first, "--max-pause", fmt.Sprint(50*(1+try), "ms"))
		until(t, "it has sealed", func() bool { return before.GetState() == standby.Moved || !first.departure().EqualVT(before) })
		victim := victims[try%len(victims)]
		must(t, victim.Pause())
		time.Sleep(time.Duration(try*try) * 5 * time.Millisecond)
		_, _ = command.cmd.Process.Kill(), command.cmd.Wait() // It may have ended already.
		must(t, errors.Join(victim.Kill(), victim.Start(), first.WaitServing(t.Context()), second.WaitServing(t.Context())))
		t.Logf("try %d left %v", try, first.departure().State)
	}
	load.awaitProgress()

	for i, node := range first.Nodes[1:] {
		must(t, errors.Join(node.Kill(), os.RemoveAll(node.Data), os.Rename(oldDisks[i], node.Data)))
	}
	for _, node := range first.Nodes[1:] {
		must(t, node.Start())
	}
	for _, task := range names("astray", 12) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, _ = first.api.Admin.ReleaseHold(ctx, &v1.ReleaseHoldRequest{AcceptDataLoss: true}) // An operator's mistake.
		cancel()
		for _, node := range first.Nodes[1:] {
			at, err := first.api.At(node.Addr)
			must(t, err)
			if begun, err := at.Ledger.Begin(t.Context(), &v1.BeginRequest{Task: task, Step: "stay", AttemptId: "once"}); connect.CodeOf(err) != connect.CodeUnavailable {
				t.Fatalf("an old disk answers %v, %v", begun, err)
			}
		}
		time.Sleep(300 * time.Millisecond)
	}
	load.stop()
	second.wantBookings(load.before(time.Now()))
}

func (s *site) departure() *v1.Departure {
	return read(s.t, s.api.Backup.ReadCatalog, &v1.ReadCatalogRequest{}).Departure
}

// A turn's id counts from its partition's floor, and a token from the first cluster's id. Both must last through two moves.
func TestAStandbyCatchesUpWithoutTheLogAndMovesOn(t *testing.T) {
	t.Parallel()
	first := newSite(t, localcluster.Options{Nodes: 1, Partitions: 3})
	read(t, first.api.Backup.ReportLoss, &v1.ReportLossRequest{Partition: 2, Copied: &v1.LogPosition{Index: 1 << 20, Term: 1 << 20}})
	second := standbyOf(first, oneNode, "--partitions", "1", "--replicas", "1")
	second.standby("switch", first).want(1, "the first cluster is held")
	first.releaseHold()
	tasks := names("trip", 30)
	first.bookEach(tasks, "one", 5000)
	follow := second.standby("follow", first)
	second.awaitCopy()
	follow.kill()
	first.bookEach(tasks, "two", 5000)
	begin := func(s *site, task string) *v1.BeginResponse {
		return read(t, s.api.Ledger.Begin, &v1.BeginRequest{
			Task: task, Step: "three", AttemptId: "once", LeaseMs: 300_000,
			Claim: &v1.ClaimRequest{ClaimId: "seat", Provider: "hotel", Intent: &v1.Intent{Kind: "flight"}},
		})
	}
	begun := map[string]*v1.BeginResponse{}
	for _, task := range tasks {
		begin(first, task)
		begun[task] = begin(first, task)
	}
	first.loseTheLog()
	second.standby("switch", first, "--max-pause", "1m").want(0)

	third := standbyOf(second, oneNode, "--partitions", "4", "--replicas", "1")
	third.standby("follow", first).want(1, "is a standby of cluster")
	third.standby("switch", second, "--max-pause", "1m").want(0)
	for _, task := range tasks {
		if again := begin(third, task); !again.EqualVT(begun[task]) {
			t.Errorf("a repeat gets\n%v, not\n%v", again, begun[task])
		}
	}
	first.as("").bookEach(names("new", 5), "stay", 1)
}

func TestAStandbyNoticesThatTheFirstClusterHasGoneBack(t *testing.T) {
	t.Parallel()
	first := newSite(t, oneNode)
	second, node := standbyOf(first, oneNode, "--replicas", "1"), first.Nodes[0]
	must(t, node.Terminate())
	old := copyOf(t, node.Data)
	must(t, node.Start())
	first.bookEach(names("lost", 20), "stay", 1)
	follow := second.standby("follow", first)
	second.awaitCopy()
	must(t, errors.Join(node.Terminate(), os.RemoveAll(node.Data), os.Rename(old, node.Data)))
	node.Argv = append(node.Argv, "--restored")
	must(t, node.Start())
	follow.want(1, "has lost writes")
	first.releaseHold()
	first.bookEach(names("other", 400), "stay", 1)
	second.standby("switch", first).want(1, "has lost writes")
}

func TestKeysAndProvidersGoAcross(t *testing.T) {
	t.Parallel()
	secure := localcluster.Options{Nodes: 1, Partitions: 2, Secure: true}
	first := newSite(t, secure)
	secure.Empty = true
	second, third := newSite(t, secure), newSite(t, secure)
	var authorities []byte
	for _, s := range []*site{first, second, third} {
		ca, err := os.ReadFile(s.creds.CAFile)
		must(t, err)
		authorities = append(authorities, ca...)
	}
	key := func(name string) string {
		return read(t, first.api.Admin.CreateKey, &v1.CreateKeyRequest{Name: name, Namespace: "*", Role: v1.Role_ROLE_OPERATOR}).Secret
	}
	own, leaked, worker, dir := key("own"), key("leaked"), key("worker"), t.TempDir()
	caFile, keyFile := filepath.Join(dir, "ca.crt"), filepath.Join(dir, "own.key")
	must(t, errors.Join(os.WriteFile(caFile, authorities, 0o600), os.WriteFile(keyFile, []byte(own), 0o600)))
	for _, s := range []*site{first, second, third} {
		s.Credentials.CAFile, s.creds.CAFile = caFile, caFile
	}
	first.start("provider set", "hotel", "--late-call-bound", "1h").want(0)
	second.standby("init", first, "--replicas", "1", "--from-key-file", keyFile).want(0)
	first.start("key revoke", "leaked").want(0)
	first.start("provider set", "hotel", "--late-call-bound", "1m").want(0)
	providers := read(t, first.api.Review.ListProviders, &v1.ListProvidersRequest{})

	second.as(own).standby("switch", first, "--max-pause", "1m").want(0)
	second.as(leaked).start("key list").want(1, "unauthenticated")
	first.as(worker).bookEach(names("trip", 3), "stay", 1)
	if now := read(t, second.api.Review.ListProviders, &v1.ListProvidersRequest{}); !now.EqualVT(providers) {
		t.Errorf("the providers are %v, not %v", now, providers)
	}

	third.standby("init", second, "--replicas", "1", "--from-key-file", keyFile).want(0)
	follow := third.as(own).standby("follow", second)
	third.awaitCopy()
	follow.kill()
	third.as(own).start("standby promote", "--accept-data-loss").want(0, "suspended")
	third.as(worker).start("key list", "--timeout", "1s").want(1, "is suspended")
	third.as(own).start("key confirm", "--all").want(0)
	third.as(worker).start("key list").want(0)
}
