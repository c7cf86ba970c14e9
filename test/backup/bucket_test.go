//go:build buckets

package backup

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"intentledger/internal/tools/localcluster"
)

func (b *store) restore(o localcluster.Options, args ...string) *site {
	b.t.Helper()
	o.Empty = true
	s := newSite(b.t, o)
	s.using(b.env()...).start("restore", append(args, "--from", inBucket)...).want(0, "The cluster is held")
	return s
}

// A kill leaves what the writes so far have made. So the bucket is checked after every write, before the next may begin.
func TestABucketIsRestorableAfterEveryWriteAndEveryKill(t *testing.T) {
	b, s := newStore(t), newSite(t, localcluster.Options{Nodes: 3})
	l := s.startLoad()
	l.awaitProgress()
	var (
		writing sync.Mutex
		writes  = map[string]int{}
		latest  time.Time
	)
	asOf := regexp.MustCompile(`as of (\S+)\.\n`)
	watched := s.using(b.behind(func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		if r.Method == http.MethodGet {
			forward.ServeHTTP(w, r)
			return
		}
		writing.Lock()
		defer writing.Unlock()
		forward.ServeHTTP(w, r)
		said, err := b.check()
		if err != nil {
			if !latest.IsZero() {
				t.Errorf("after %s %s: %s", r.Method, r.URL, said)
			}
			return
		}
		at, err := time.Parse(time.RFC3339, asOf.FindStringSubmatch(said)[1])
		if err != nil || at.Before(latest) {
			t.Errorf("after %s, the check says %s", latest, said)
		}
		latest = at
		writes[r.Method]++
	}).env()...)
	written := func(method string) int {
		writing.Lock()
		defer writing.Unlock()
		return writes[method]
	}
	for _, after := range []int{1, 3, 30, 2} {
		goal := written(http.MethodPut) + after
		follower := watched.start("backup", "--to", inBucket, "--follow", "--keep", "3s")
		until(t, "it has written more", func() bool { return written(http.MethodPut) >= goal })
		follower.kill()
	}
	written(http.MethodPut) // Waits for the last write.
	at := b.manifest().Time
	b.restore(localcluster.Options{Nodes: 1}, "--replicas", "1").wantBookings(l.before(at))

	l.stop()
	s.shrink("load-0-0")
	watched.start("backup", "--to", inBucket, "--keep", "0").want(0, "has all that cluster")
	if b.wantNoLeftovers(); written(http.MethodPost) == 0 {
		t.Error("no removal was checked")
	}
	t.Logf("checked after %v", writes)
}

func TestASignedBackupOfLargeFilesIsRestoredFromABucketAndFromACopyOfIt(t *testing.T) {
	b, s := newStore(t), newSite(t, localcluster.Options{Nodes: 1, Partitions: 1, Secure: true})
	tasks := names("trip", 400)
	s.bookEach(tasks, "stay", 60_000)
	var parts atomic.Int64
	s.using(b.behind(func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		if r.URL.Query().Has("partNumber") {
			parts.Add(1)
		}
		forward.ServeHTTP(w, r)
	}).env()...).start("backup", "--to", inBucket).want(0, "has all that cluster")
	if parts.Load() < 2 {
		t.Errorf("%d parts were sent", parts.Load())
	}
	b.restore(localcluster.Options{Nodes: 1, Secure: true}, "--replicas", "1", "--signed-by", s.creds.CAFile).wantSame(s, tasks)

	dir := t.TempDir()
	for name, data := range b.objects() {
		must(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	s.start("restore", "--check", "--from", dir).want(0, "The backup is whole: 400 tasks")
}

func TestABucketsEarlierStatesLastForTheirPeriod(t *testing.T) {
	b, s := newStore(t), newSite(t, localcluster.Options{Nodes: 1})
	s = s.using(b.env()...)
	secret := rand.Text()
	erased, err := s.book(t.Context(), "erased", "stay", []byte(secret))
	must(t, err)
	s.start("backup", "--to", inBucket, "--keep", "30d").want(0)
	first := b.manifest().Time

	s.shrink("erased")
	s.bookEach(names("later", 3), "stay", 10)
	s.start("backup", "--to", inBucket).want(0) // It keeps the period.
	at := first.Format(time.RFC3339Nano)
	s.start("restore", "--check", "--from", inBucket).want(0, "4 tasks", "It keeps the state of "+first.Format("2006-01-02T15:04:05.000Z"))
	s.start("restore", "--check", "--from", inBucket, "--at", at).want(0, "1 tasks")
	s.start("restore", "--check", "--from", inBucket, "--at", "2020-01-01").want(1, "has no state that old; its oldest is of "+at)
	b.restore(localcluster.Options{Nodes: 1}, "--replicas", "1", "--at", at).wantBookings([]booking{erased})

	s.start("backup", "--to", inBucket, "--keep", "1s").want(0)
	if m := b.manifest(); m.Earlier[0].Time.Before(m.Time.Add(-time.Second)) || b.holds(secret) {
		t.Fatalf("the states are %v at %s, and the erased payload is there: %v", m.Earlier, m.Time, b.holds(secret))
	}
}

func (s *site) reportedBackup() time.Time {
	response, err := http.Get("http://" + s.Nodes[0].Addr + "/metrics")
	must(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(s.t, err)
	seconds, err := strconv.ParseFloat(string(regexp.MustCompile(`\nintentledger_backup_timestamp_seconds (\S+)`).FindSubmatch(text)[1]), 64)
	must(s.t, err)
	return time.UnixMilli(int64(seconds*1000 + 0.5))
}

func TestAFollowerOutlastsABucketsOutageAndLostAnswersAndShowsItsAge(t *testing.T) {
	b, s := newStore(t), newSite(t, localcluster.Options{Nodes: 1})
	var down atomic.Bool
	var writes, refused atomic.Int64
	flaky := s.using(b.behind(func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		switch {
		case down.Load():
			refused.Add(1)
			w.WriteHeader(http.StatusServiceUnavailable)
		case r.Method != http.MethodGet && writes.Add(1)%3 == 0:
			forward.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		default:
			forward.ServeHTTP(w, r)
		}
	}).env()...)
	l := s.startLoad()
	follower := flaky.start("backup", "--to", inBucket, "--follow", "--timeout", "2s")
	b.awaitFresh()

	down.Store(true)
	until(t, "it has tried for longer than its timeout", func() bool { return refused.Load() >= 7 })
	if reported, saved := s.reportedBackup(), b.manifest().Time; reported.After(saved) {
		t.Errorf("the node shows %s for a backup of %s", reported, saved)
	}
	down.Store(false)
	b.awaitFresh()
	now := time.Now()
	until(t, "the node shows the backup as fresh", func() bool { return s.reportedBackup().After(now) })
	if said, err := b.check(); err != nil {
		t.Errorf("a check beside the follower: %s", said)
	}
	must(t, follower.cmd.Process.Signal(syscall.SIGTERM))
	follower.want(0, "has all that cluster")

	l.stop()
	flaky.start("backup", "--to", inBucket).want(0)
	if reported, saved := s.reportedBackup(), b.manifest().Time; !reported.Equal(saved) {
		t.Errorf("after one run the node shows %s for a backup of %s", reported, saved)
	}
	b.wantNoLeftovers()
	b.restore(localcluster.Options{Nodes: 1}, "--replicas", "1").wantBookings(l.before(time.Now()))
}

func TestOnlyOneBackupWritesToABucket(t *testing.T) {
	b, s := newStore(t), newSite(t, localcluster.Options{Nodes: 1})
	s = s.using(b.env()...)
	l := s.startLoad()
	first := s.start("backup", "--to", inBucket, "--follow")
	b.awaitFresh()
	s.start("backup", "--to", inBucket).want(1, "another backup is writing to it")
	newSite(t, localcluster.Options{Nodes: 1}).using(b.env()...).start("backup", "--to", inBucket).want(1, "a backup of another cluster")
	b.awaitFresh()

	must(t, first.cmd.Process.Signal(syscall.SIGSTOP))
	s.start("backup", "--to", inBucket).want(0)
	at := b.manifest().Time
	must(t, first.cmd.Process.Signal(syscall.SIGCONT))
	first.want(1, "another backup has taken it over")
	b.restore(localcluster.Options{Nodes: 1}, "--replicas", "1").wantBookings(l.before(at))
}

func TestDamageInABucketIsNamed(t *testing.T) {
	b, s := newStore(t), newSite(t, localcluster.Options{Nodes: 1})
	s = s.using(b.env()...)
	s.bookEach(names("trip", 20), "stay", 100)
	s.start("backup", "--to", inBucket).want(0)
	name := b.manifest().Files[0].Name
	data := b.objects()[name]
	flipped := append([]byte{data[0] ^ 1}, data[1:]...)
	for says, changed := range map[string][]byte{"wrong checksum": flipped, "bytes, not": append(data, 0), "it has": {}} {
		b.write("ledger/"+name, changed)
		s.start("restore", "--check", "--from", inBucket).want(1, "the backup is damaged: "+name, says)
	}
	must(t, b.client.RemoveObject(t.Context(), bucketName, "ledger/"+name, minio.RemoveObjectOptions{}))
	s.start("restore", "--check", "--from", inBucket).want(1, name+": it is missing")
	s.start("backup", "--to", inBucket).want(1, name+": it is missing")
}

func TestMistakesAboutABucketAreNamed(t *testing.T) {
	b, s := newStore(t), newSite(t, localcluster.Options{Nodes: 1})
	b.write("photos/000000000001.facts", []byte("not ours"))
	closed := httptest.NewServer(nil)
	closed.Close()
	careless := b.behind(func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		if r.Header.Get("If-Match") == "" {
			forward.ServeHTTP(w, r)
		}
	})
	for _, c := range []struct {
		to, env string
		code    int
		says    string
	}{
		{"s3://absent/ledger", "", 1, `there is no bucket named "absent"`},
		{"s3://backups/photos", "", 1, "this is not a backup's folder"},
		{"s3://backups", "", 1, "this is not a backup's folder"},
		{"s3://", "", 2, "no bucket's name"},
		{"s3://127.0.0.1:9000/backups", "", 2, "a server's address goes in AWS_ENDPOINT_URL"},
		{"s3://backups/a/../b", "", 2, "has a part that is empty"},
		{"s3://backups/ledger?region=x", "", 2, "with no key or option"},
		{inBucket, "AWS_SECRET_ACCESS_KEY=wrong", 1, "the access key or its secret is wrong"},
		{inBucket, "AWS_SECRET_ACCESS_KEY=", 2, "set both"},
		{inBucket, "AWS_SECRET_ACCESS_KEY= AWS_ACCESS_KEY_ID= HOME=" + t.TempDir(), 2, "found no credentials"},
		{inBucket, "AWS_ENDPOINT_URL=127.0.0.1:9000", 2, "must be like https://HOST:PORT"},
		{inBucket, "AWS_ENDPOINT_URL=" + closed.URL, 1, "connection refused"},
		{inBucket, "AWS_ENDPOINT_URL=" + strings.Replace(b.url, "http", "https", 1), 1, "HTTP response to HTTPS client"},
		{"s3://backups/careless", "AWS_ENDPOINT_URL=" + careless.url, 1, "ignores If-Match"},
	} {
		s.using(append(b.env(), strings.Fields(c.env)...)...).start("backup", "--to", c.to, "--timeout", "3s").want(c.code, c.says)
	}
	if _, err := b.read("photos/000000000001.facts"); err != nil {
		t.Errorf("the stranger's object: %v", err)
	}
}

func TestABucketsCredentialsComeFromAFileOrFromAServiceThatIsNamed(t *testing.T) {
	b, s := newStore(t), newSite(t, localcluster.Options{Nodes: 1})
	file := filepath.Join(t.TempDir(), "credentials")
	must(t, os.WriteFile(file, fmt.Appendf(nil, "[ops]\naws_access_key_id = %s\naws_secret_access_key = %s\n", accessKey, b.secret), 0o600))
	s.using("AWS_ENDPOINT_URL="+b.url, "AWS_SHARED_CREDENTIALS_FILE="+file, "AWS_PROFILE=ops").start("backup", "--to", inBucket).want(0)

	role := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"AccessKeyId": %q, "SecretAccessKey": %q, "Expiration": "2100-01-01T00:00:00Z"}`, accessKey, b.secret)
	}))
	defer role.Close()
	s.using("AWS_ENDPOINT_URL="+b.url, "AWS_CONTAINER_CREDENTIALS_FULL_URI="+role.URL).start("restore", "--check", "--from", inBucket).want(0)
}

func TestWhatAReplacedRunLeavesInABucketGoesWithTheNextErasure(t *testing.T) {
	b, s := newStore(t), newSite(t, localcluster.Options{Nodes: 1})
	s = s.using(b.env()...)
	s.mustBook("trip", 10)
	follower := s.start("backup", "--to", inBucket, "--follow")
	b.awaitFresh()
	const left = "000000000009-anotherrun00.facts"
	b.write("ledger/"+left, []byte("passport"))

	s.shrink("trip")
	b.awaitFresh()
	until(t, "the task is erased", func() bool {
		manifest, err := b.read("ledger/backup.json")
		must(t, err)
		return bytes.Count(manifest, []byte(".facts")) == bytes.Count(manifest, []byte("hides_nothing"))
	})
	must(t, follower.cmd.Process.Signal(syscall.SIGTERM))
	follower.want(0)
	if b.holds("passport") {
		t.Error("the object stays")
	}
}

// A second writer knows a live first one by that, even while no partition has been copied.
func TestNoTwoManifestsInABucketAreTheSame(t *testing.T) {
	b, s := newStore(t), newSite(t, onePartition)
	s.mustBook("trip", 10)
	s.loseTheLog()
	var (
		mu       sync.Mutex
		versions = map[string]bool{}
	)
	s.using(b.behind(func(w http.ResponseWriter, r *http.Request, forward http.Handler) {
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, ".facts") {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
			return
		}
		mu.Lock()
		versions[r.Header.Get("If-Match")] = true
		mu.Unlock()
		forward.ServeHTTP(w, r)
	}).env()...).start("backup", "--to", inBucket, "--follow")
	until(t, "the manifest has had several versions", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(versions) > 6
	})
}
