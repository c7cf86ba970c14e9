//go:build buckets

package backup

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"intentledger/internal/tools/localcluster/clustertest"
)

const (
	accessKey  = "tests"
	bucketName = "backups"
	inBucket   = "s3://backups/ledger"
)

// A store is a MinIO process on loopback, with one bucket. The commands get its address, and no other
// variable of this process, so they can find no other host.
type store struct {
	t           *testing.T
	url, secret string
	client      *minio.Client
}

func newStore(t *testing.T) *store {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	addr := listener.Addr().String()
	must(t, listener.Close())
	b := &store{t: t, url: "http://" + addr, secret: rand.Text()}
	server := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", addr, t.TempDir())
	server.Env = []string{"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + b.secret, "MINIO_UPDATE=off", "MINIO_BROWSER=off"}
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // It is killed.
	b.client, err = minio.New(addr, &minio.Options{Creds: credentials.NewStaticV4(accessKey, b.secret, ""), Region: "us-east-1", MaxRetries: 1})
	must(t, err)
	until(t, "the bucket is made", func() bool { return b.client.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{}) == nil })
	return b
}

func (b *store) env() []string {
	return []string{"AWS_ENDPOINT_URL=" + b.url, "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + b.secret}
}

// behind returns the store as it is seen through a proxy.
func (b *store) behind(handle func(w http.ResponseWriter, r *http.Request, forward http.Handler)) *store {
	target, err := url.Parse(b.url)
	must(b.t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(w, r, forward) }))
	b.t.Cleanup(proxy.Close)
	return &store{b.t, proxy.URL, b.secret, b.client}
}

func (s *site) using(env ...string) *site {
	with := *s
	with.env = env
	return &with
}

// check runs restore --check, as on a machine that has no cluster.
func (b *store) check(args ...string) (string, error) {
	cmd := exec.Command(clustertest.Binary(b.t, "intentledger"), append([]string{"restore", "--check", "--from", inBucket}, args...)...)
	cmd.Dir, cmd.Env = "/", b.env()
	said, err := cmd.CombinedOutput()
	return string(said), err
}

// objects returns all that is under the backup's prefix.
func (b *store) objects() map[string][]byte {
	all := map[string][]byte{}
	for found := range b.client.ListObjects(b.t.Context(), bucketName, minio.ListObjectsOptions{Prefix: "ledger/"}) {
		must(b.t, found.Err)
		data, err := b.read(found.Key)
		must(b.t, err)
		all[strings.TrimPrefix(found.Key, "ledger/")] = data
	}
	return all
}

func (b *store) read(key string) ([]byte, error) {
	object, err := b.client.GetObject(b.t.Context(), bucketName, key, minio.GetObjectOptions{})
	must(b.t, err)
	defer object.Close()
	var data bytes.Buffer
	if _, err = data.ReadFrom(object); minio.ToErrorResponse(err).Code == "NoSuchKey" {
		err = fs.ErrNotExist
	}
	return data.Bytes(), err
}

func (b *store) write(key string, data []byte) {
	_, err := b.client.PutObject(b.t.Context(), bucketName, key, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{})
	must(b.t, err)
}

type listedFile struct{ Name string }

type manifest struct {
	Time    time.Time
	Catalog listedFile
	Files   []listedFile
	Earlier []struct{ Time time.Time }
}

// manifest is zero while there is none.
func (b *store) manifest() (m manifest) {
	data, err := b.read("ledger/backup.json")
	if !errors.Is(err, fs.ErrNotExist) {
		must(b.t, err)
		must(b.t, json.Unmarshal(data, &m))
	}
	return m
}

func (b *store) awaitFresh() {
	b.t.Helper()
	now := time.Now()
	until(b.t, "the backup is fresh", func() bool { return b.manifest().Time.After(now) })
}

func (b *store) holds(text string) bool {
	for _, data := range b.objects() {
		if bytes.Contains(data, []byte(text)) {
			return true
		}
	}
	return false
}

func (b *store) wantNoLeftovers() {
	b.t.Helper()
	if objects, m := b.objects(), b.manifest(); len(objects) != len(m.Files)+2 {
		b.t.Fatalf("the bucket has %d objects, for a manifest, a catalog and %d files", len(objects), len(m.Files))
	}
}
