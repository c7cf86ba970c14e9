package backup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/server/facts"
	"intentledger/internal/tools/backup"
	"intentledger/internal/tools/localcluster"
)

func flipMiddle(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data[len(data)/2] ^= 1
	return os.WriteFile(path, data, 0o600)
}

func TestADamagedBackupCreatesNothing(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, oneNode), t.TempDir()
	old.bookEach(names("trip", 50), "hotel", 1000)
	old.backUp(dir)
	fresh := newSite(t, localcluster.Options{Nodes: 1, Empty: true})
	files, _ := filesOf(t, dir)
	for name, size := range files {
		for _, damage := range []func(path string) error{
			os.Remove,
			func(path string) error { return os.Truncate(path, size-1) },
			flipMiddle,
		} {
			damaged := copyOf(t, dir)
			must(t, damage(filepath.Join(damaged, name)))
			fresh.start("restore", "--from", damaged, "--replicas", "1").want(1, name, "damaged")
			old.start("backup", "--to", damaged).want(1, name, "damaged")
		}
	}
	fresh.start("restore", "--from", dir, "--replicas", "1").want(0, "Restored cluster")
}

func TestARestoreRefusesAClusterInUse(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, oneNode), t.TempDir()
	old.bookEach(names("trip", 10), "hotel", 100)
	old.backUp(dir)
	old.start("restore", "--from", dir, "--replicas", "1").want(1, "the cluster is in use")
	_, err := old.api.Backup.RestoreTasks(t.Context(), &v1.RestoreTasksRequest{Partition: 1, Finish: true})
	wantCode(t, err, connect.CodeFailedPrecondition)
	_, err = old.api.Backup.RestoreCatalog(t.Context(), &v1.RestoreCatalogRequest{})
	wantCode(t, err, connect.CodeFailedPrecondition)
	old.bookEach(names("later", 10), "hotel", 100)

	restored := restore(t, dir, oneNode, "--replicas", "1")
	restored.start("restore", "--from", dir, "--replicas", "1").want(1, "the cluster is in use")
}

func wantCode(t *testing.T, err error, code connect.Code) {
	t.Helper()
	if err == nil || connect.CodeOf(err) != code {
		t.Fatalf("got %v; want %s", err, code)
	}
}

// restoreHalf stops a restore in the middle of a file, however fast the machine: it skips the check
// of a copy whose largest file is damaged there.
func (s *site) restoreHalf(dir string) {
	dir = copyOf(s.t, dir)
	files, _ := filesOf(s.t, dir)
	largest := slices.MaxFunc(slices.Collect(maps.Keys(files)), func(a, b string) int { return cmp.Compare(files[a], files[b]) })
	must(s.t, flipMiddle(filepath.Join(dir, largest)))
	folder, err := backup.Open(dir)
	must(s.t, err)
	defer folder.Close()
	o := backup.Options{Client: s.api, Timeout: time.Minute, Progress: &backup.Progress{}}
	if _, err := folder.Restore(s.t.Context(), o, &v1.InitRequest{Partitions: 3}, nil); !errors.Is(err, backup.ErrDamaged) || o.Progress.Tasks.Load() == 0 {
		s.t.Fatalf("the restore ended with %v after %d tasks", err, o.Progress.Tasks.Load())
	}
}

func TestAnInterruptedRestoreGoesOnWithTheSameBackupOnly(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, oneNode), t.TempDir()
	for _, bound := range []time.Duration{time.Minute, time.Hour} { // Its version is then not a new provider's.
		must(t, old.ledger.SetProvider(t.Context(), client.Provider{Name: "agency", LateCallBound: bound}))
	}
	tasks := names("trip", 200)
	old.bookEach(tasks, "hotel", 100_000)
	old.backUp(dir)
	later := copyOf(t, dir)
	old.backUp(later)

	fresh := newSite(t, localcluster.Options{Nodes: 3, Empty: true})
	fresh.restoreHalf(dir)
	fresh.start("release-hold", "--accept-data-loss").want(1, "still being restored")
	fresh.start("restore", "--from", later).want(1, "the cluster is in use", "it was made from the backup")

	nonsense := facts.Entry{Level: 1, Changes: []facts.Change{{Namespace: "default", Task: "odd", Facts: []byte{200, 1, 2}}}}
	for _, request := range []*v1.RestoreTasksRequest{{Partition: 1, Entry: nonsense.Encode()}, {Partition: 1, Entry: []byte{0}}, {Partition: 99}, {}} {
		_, err := fresh.api.Backup.RestoreTasks(t.Context(), request)
		wantCode(t, err, connect.CodeInvalidArgument)
	}

	must(t, fresh.Nodes[1].Kill())
	second := fresh.start("restore", "--from", dir)
	must(t, fresh.Nodes[1].Start())
	second.want(0, "Finished restoring")
	must(t, fresh.WaitServing(t.Context()))
	fresh.wantSame(old, tasks)
	listed, err := fresh.api.Review.ListProviders(t.Context(), &v1.ListProvidersRequest{})
	if err != nil || len(listed.Providers) != 2 || listed.Providers[0].GetLateCallBoundMs() != 3_600_000 {
		t.Fatalf("the providers are %v (%v)", listed, err)
	}
}

func TestARestoreKeepsTheStricterSettingsOfAWorkerThatCameEarly(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, oneNode), t.TempDir()
	must(t, old.ledger.SetProvider(t.Context(), client.Provider{Name: "agency", LateCallBound: time.Minute}))
	booked := old.mustBook("trip", 10)
	old.backUp(dir)

	fresh, g := newGatedSite(t)
	fresh.restoreThrough(g, dir).kill()
	read(t, fresh.api.Ledger.SetProvider, &v1.SetProviderRequest{Name: "agency", LateCallBoundMs: new(uint32(3_600_000))})
	g.open()
	fresh.start("restore", "--from", dir, "--replicas", "1").want(0, "Finished restoring")
	fresh.wantBookings([]booking{booked})
	if listed := read(t, fresh.api.Review.ListProviders, &v1.ListProvidersRequest{}); listed.Providers[0].GetLateCallBoundMs() != 3_600_000 {
		t.Fatalf("the providers are %v", listed)
	}
}

// claim begins an attempt, and claims a slot with the same ids every time.
func (s *site) claim(task string) (*v1.Attempt, *v1.Claim, error) {
	begun, err := s.api.Ledger.Begin(s.t.Context(), &v1.BeginRequest{Task: task, Step: "pay", AttemptId: "a1", LeaseMs: 3_600_000})
	if err != nil {
		return nil, nil, err
	}
	claimed, err := s.api.Ledger.Claim(s.t.Context(), &v1.ClaimRequest{Attempt: begun.Attempt, ClaimId: "c1", Intent: &v1.Intent{Kind: "charge"}, Provider: "hotel"})
	return begun.Attempt, claimed.GetClaim(), err
}

func TestARestoredClusterGrantsNothingUntilReleasedAndReusesNothing(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, oneNode), t.TempDir()
	openAttempt, open, err := old.claim("open")
	must(t, err)
	refunded, err := old.book(t.Context(), "refunded", "hotel", []byte("room"))
	must(t, err)
	lateAttempt, late, err := old.claim("late")
	must(t, err)
	paidAttempt, paid, err := old.claim("paid")
	must(t, err)
	landed := &v1.CommitRequest{Attempt: paidAttempt, Token: paid.Token}
	_, err = old.api.Ledger.Commit(t.Context(), landed)
	must(t, err)
	old.backUp(dir)
	lostAttempt, lost, err := old.claim("lost")
	must(t, err)

	restored := restore(t, dir, localcluster.Options{Nodes: 3})
	restored.start("status").want(1, "held after a restore")
	for _, task := range append(names("new", 40), "open", "lost") {
		if _, granted, err := restored.claim(task); err == nil {
			t.Fatalf("the held cluster granted %v", granted)
		}
	}
	if _, err := restored.api.Ledger.Claim(t.Context(), &v1.ClaimRequest{
		Attempt: openAttempt, ClaimId: "c2", Intent: &v1.Intent{Kind: "tip"}, Provider: "hotel",
	}); err == nil {
		t.Fatal("an attempt from before the restore was granted a claim")
	}
	if _, err := restored.api.Ledger.Commit(t.Context(), &v1.CommitRequest{Attempt: lateAttempt, Token: late.Token}); err == nil {
		t.Fatal("an attempt from before the restore could commit")
	}
	if effects, err := restored.api.Ledger.ListEffects(t.Context(), &v1.ListEffectsRequest{Task: "late"}); err != nil || len(effects.Effects) > 0 {
		t.Fatalf("its task lists %v, %v", effects, err)
	}
	if again, err := restored.api.Ledger.Commit(t.Context(), landed); again.GetClaim().GetState() != v1.ClaimState_CLAIM_STATE_COMMITTED {
		t.Fatalf("the repeat of a commit that had landed got %v, %v", again, err)
	}
	task, err := restored.ledger.GetTask(t.Context(), "open")
	must(t, err)
	if len(task.Open) != 1 || task.Open[0].Token != open.Token || task.Open[0].State != v1.ClaimState_CLAIM_STATE_IN_DOUBT {
		t.Fatalf("the claim that was open reads as %v", task.Open)
	}

	restored.start("settle", "open", open.Token, "--outcome", "barred", "--note", "no such charge").want(0, "VOID")
	restored.start("settle", "refunded", refunded.token, "--outcome", "cancelled", "--note", "refunded since").want(0, "COMPENSATED")

	restored.releaseHold()
	attempt, again, err := restored.claim("lost")
	must(t, err)
	if attempt.Epoch <= lostAttempt.Epoch || again.Token == lost.Token || again.Fence <= lost.Fence {
		t.Fatalf("the old cluster granted %v, and the new one %v", lost, again)
	}
	if _, err := restored.api.Ledger.Commit(t.Context(), &v1.CommitRequest{Attempt: lostAttempt, Token: lost.Token}); err == nil {
		t.Fatal("an attempt that the backup never saw could commit")
	}
}

func TestASecuredClusterKeepsItsNamespacesAndKeys(t *testing.T) {
	t.Parallel()
	home, dir := t.TempDir(), t.TempDir()
	first := newSite(t, localcluster.Options{Nodes: 3, Partitions: 3, Secure: true, Dir: home})
	newKey := func(name, namespace string, role v1.Role) string {
		created, err := first.api.Admin.CreateKey(t.Context(), &v1.CreateKeyRequest{Name: name, Namespace: namespace, Role: role})
		must(t, err)
		return created.Secret
	}
	onCall, agent := newKey("on-call", "*", v1.Role_ROLE_OPERATOR), newKey("workers", "default", v1.Role_ROLE_AGENT)
	travel, leaked := newKey("travel", "travel", v1.Role_ROLE_OPERATOR), newKey("leaked", "travel", v1.Role_ROLE_READER)
	tasks := append(names("trip", 20), "Zoë's trip/\"1\"")
	first.as(agent).bookEach(tasks, "hotel", 10)
	must(t, first.as(travel).ledger.SetProvider(t.Context(), client.Provider{Name: "hotel", BatchSize: 7}))
	first.as(travel).bookEach(tasks, "inn", 20)
	old := first.as(onCall)
	keys, err := old.api.Admin.ListKeys(t.Context(), &v1.ListKeysRequest{})
	must(t, err)
	for _, name := range []string{keys.Keys[0].Name, "leaked"} { // The first key sorts first.
		_, err := old.api.Admin.RevokeKey(t.Context(), &v1.RevokeKeyRequest{Name: name})
		must(t, err)
	}

	old.as(agent).start("backup", "--to", dir).want(1, "needs the operator role")
	limited := old.as(travel)
	limited.start("backup", "--to", dir).want(1, "needs an operator of the whole cluster")
	_, err = limited.api.Backup.ReadTasks(t.Context(), &v1.ReadTasksRequest{Partition: 1})
	wantCode(t, err, connect.CodePermissionDenied)
	_, err = limited.api.Backup.ReadLog(t.Context(), &v1.ReadLogRequest{Partition: 1})
	wantCode(t, err, connect.CodePermissionDenied)
	_, err = limited.api.Backup.ReportLoss(t.Context(), &v1.ReportLossRequest{Partition: 1})
	wantCode(t, err, connect.CodePermissionDenied)
	_, err = limited.api.Backup.RestoreTasks(t.Context(), &v1.RestoreTasksRequest{Partition: 1})
	wantCode(t, err, connect.CodePermissionDenied)
	_, err = limited.api.Backup.RestoreCatalog(t.Context(), &v1.RestoreCatalogRequest{})
	wantCode(t, err, connect.CodePermissionDenied)
	old.backUp(dir)

	// The new nodes have the old certificates, and so the first key that was revoked.
	newHome := t.TempDir()
	must(t, os.Rename(copyOf(t, filepath.Join(home, "certs")), filepath.Join(newHome, "certs")))
	restored := newSite(t, localcluster.Options{Nodes: 3, Secure: true, Empty: true, Dir: newHome})
	restored.start("restore", "--from", dir).want(1, "no key could operate the new one", "--confirm-keys")
	restored.start("restore", "--from", dir, "--confirm-keys", "leaked").want(1, `no unrevoked key named "leaked"`)
	restored.start("restore", "--from", dir, "--confirm-keys", "on-call").want(0, "The cluster is held", "2 of the backup's API keys are suspended")
	for _, key := range []string{agent, travel} {
		_, err := restored.as(key).api.Review.ListProviders(t.Context(), &v1.ListProvidersRequest{})
		if !strings.Contains(fmt.Sprint(err), "is suspended") {
			t.Fatalf("a key that nobody has confirmed gets %v", err)
		}
	}
	restored.as(onCall).start("status").want(1, "keys are suspended")
	restored.as(onCall).start("key confirm", "leaked").want(1, "cannot be undone")
	restored.as(onCall).start("key confirm", "--all").want(0, "Confirmed the key workers", "Confirmed the key travel")
	for _, key := range []string{agent, travel} {
		restored.as(key).wantSame(old.as(key), tasks)
	}
	providers, err := restored.as(travel).api.Review.ListProviders(t.Context(), &v1.ListProvidersRequest{})
	must(t, err)
	if len(providers.Providers) != 1 || providers.Providers[0].BatchSize != 7 {
		t.Fatalf("the namespace's providers are %v", providers)
	}
	for _, key := range []string{leaked, first.creds.Key} {
		_, err := restored.as(key).api.Review.ListProviders(t.Context(), &v1.ListProvidersRequest{})
		wantCode(t, err, connect.CodeUnauthenticated)
	}
	restored.as(onCall).releaseHold()
	restored.as(agent).bookEach(tasks, "after", 10)

	keyless := newSite(t, localcluster.Options{Nodes: 1, Empty: true})
	keyless.start("restore", "--from", dir, "--replicas", "1").want(0, "5 API keys were left out")
}

func TestAKeyThatIsMadeBeforeTheBackupsKeysArriveStopsNoRestore(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 1, Secure: true}), t.TempDir()
	workers := &v1.CreateKeyRequest{Name: "workers", Role: v1.Role_ROLE_AGENT}
	oldKey := read(t, old.api.Admin.CreateKey, workers).Secret
	booked := old.mustBook("trip", 10)
	old.backUp(dir)
	folder, err := backup.Open(dir)
	must(t, err)
	name := folder.Manifest().Name()
	folder.Close()

	fresh := newSite(t, localcluster.Options{Nodes: 1, Secure: true, Empty: true})
	_, err = fresh.api.Init(t.Context(), &v1.InitRequest{Partitions: 2, Replicas: 1, Restore: name}) // All that a restore has done in its first moment.
	must(t, err)
	newKey := read(t, fresh.api.Admin.CreateKey, workers).Secret
	fresh.start("restore", "--from", dir, "--replicas", "1", "--confirm-keys", "workers", "--signed-by", old.Credentials.CAFile).
		want(0, "Finished restoring", `the backup's key of that name is now "workers.restored-`)
	for _, key := range []string{oldKey, newKey} {
		fresh.as(key).wantBookings([]booking{booked})
	}
}
