package gateway

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"intentledger/client"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

type object = map[string]any

// sharedCluster serves the tests that kill no node. Each has providers and tasks of its own.
var sharedCluster = sync.OnceValues(func() (*localcluster.Cluster, error) {
	binary, err := clustertest.Build("intentledger")
	if err != nil {
		return nil, err
	}
	cluster, err := localcluster.Start(context.Background(), localcluster.Options{Dir: filepath.Join(scratch, "cluster"), Binary: binary, Nodes: 1})
	stopCluster = func() { cluster.Stop() }
	return cluster, err
})

var (
	scratch     string
	stopCluster func()
)

func TestMain(m *testing.M) {
	for _, name := range []string{"INTENTLEDGER_CA", "INTENTLEDGER_KEY", "http_proxy", "HTTP_PROXY"} {
		os.Unsetenv(name)
	}
	scratch, _ = os.MkdirTemp("", "gateway")
	defer os.RemoveAll(scratch)
	m.Run()
	if stopCluster != nil {
		stopCluster()
	}
}

func clusterAddrs(t testing.TB) []string {
	cluster, err := sharedCluster()
	if err != nil {
		t.Fatal(err)
	}
	return cluster.Addrs()
}

func connect(t testing.TB, addrs []string) *client.Client {
	ledger, err := client.New(client.Options{Addrs: addrs})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ledger.Close() })
	return ledger
}

// process is a running gateway.
type process struct {
	*exec.Cmd
	url string
	log *lockedBuffer
}

type lockedBuffer struct {
	mu     sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buffer.String()
}

func saved(t testing.TB, text string) string {
	file := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return file
}

func startGateway(t testing.TB, addrs []string, file string, env []string, flags ...string) *process {
	args := slices.Concat([]string{"gateway", "--config", file, "--listen", "127.0.0.1:0", "--addr", strings.Join(addrs, ",")}, flags)
	p := &process{Cmd: exec.Command(clustertest.Binary(t, "intentledger"), args...), log: new(lockedBuffer)}
	p.Env, p.Stderr = append(os.Environ(), env...), p.log
	out, err := p.StdoutPipe()
	if err == nil {
		err = p.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		p.kill()
		if log := p.log.String(); t.Failed() && log != "" || strings.Contains(log, "panic") || strings.Contains(log, "DATA RACE") {
			t.Errorf("a gateway logged:\n%s", log)
		}
	})
	line, _ := bufio.NewReader(out).ReadString('\n')
	if p.url = regexp.MustCompile(`https?://\S+`).FindString(line); p.url == "" {
		t.Fatal("the gateway did not start")
	}
	return p
}

func (p *process) kill() {
	_ = p.Process.Kill()
	_, _ = p.Process.Wait()
}

// shop is an API that takes any POST, honours Idempotency-Key, is searched by any field, and deletes by id.
type shop struct {
	*httptest.Server
	mu   sync.Mutex
	rows []object
	keys map[string]object
	seen []*http.Request
	// next, if set, serves the next POST in its place. act does what the shop would.
	next func(w http.ResponseWriter, act func() object)
}

func (s *shop) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	row := object{}
	if json.Unmarshal(body, &row) != nil {
		r.Body = io.NopCloser(bytes.NewReader(body))
		if r.ParseForm() == nil {
			for name := range r.PostForm {
				row[name] = r.PostForm.Get(name)
			}
		}
	}
	seen := r.Clone(context.Background())
	seen.Body = io.NopCloser(bytes.NewReader(body))
	s.mu.Lock()
	s.seen = append(s.seen, seen)
	next := s.next
	if r.Method == http.MethodPost {
		s.next = nil
	}
	s.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Set-Cookie", "session=cookie-secret")
	switch act := func() object { return s.act(r, row) }; {
	case r.Method == http.MethodPost && next != nil:
		next(w, act)
	case r.Method == http.MethodPost:
		w.WriteHeader(http.StatusCreated)
		_ = json.NewEncoder(w).Encode(act())
	case r.Method == http.MethodDelete:
		s.mu.Lock()
		defer s.mu.Unlock()
		s.rows = slices.DeleteFunc(s.rows, func(row object) bool { return fmt.Sprint(row["path"], "/", row["id"]) == r.URL.Path })
		w.WriteHeader(http.StatusNoContent)
	default:
		_ = json.NewEncoder(w).Encode(slices.DeleteFunc(s.standing(), func(row object) bool {
			for name, values := range r.URL.Query() {
				if name != "api_key" && row[name] != values[0] {
					return true
				}
			}
			return false
		}))
	}
}

func (s *shop) act(r *http.Request, row object) object {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := r.Header.Get("Idempotency-Key")
	if s.keys[key] == nil || key == "" {
		row["id"], row["path"] = strconv.Itoa(len(s.seen)), r.URL.Path
		s.rows, s.keys[key] = append(s.rows, row), row
	}
	return s.keys[key]
}

func (s *shop) standing() []object {
	s.mu.Lock()
	defer s.mu.Unlock()
	return append([]object{}, s.rows...)
}

func (s *shop) requests() []*http.Request {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.seen)
}

func (s *shop) onNext(serve func(w http.ResponseWriter, act func() object)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next = serve
}

func failAfterActing(w http.ResponseWriter, act func() object) {
	act()
	w.WriteHeader(http.StatusInternalServerError)
}

func answering(status int, body string) func(http.ResponseWriter, func() object) {
	return func(w http.ResponseWriter, _ func() object) {
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	}
}

// world is one task, one shop and its gateways.
type world struct {
	*testing.T
	*shop
	name, file string // The name is the task's, and the API's.
	gateway    *process
}

// newWorld takes the keys of the API, other than its url, and then any others of the file.
func newWorld(t *testing.T, api string, more ...string) *world {
	t.Parallel()
	w := &world{T: t, shop: &shop{keys: map[string]object{}}, name: rand.Text()}
	w.serve(api, more...)
	return w
}

func (w *world) serve(api string, more ...string) {
	w.Server = httptest.NewServer(w.shop)
	w.Cleanup(w.Close)
	w.file = saved(w, fmt.Sprintf(`{"lease": "1s", %s "apis": {%q: {"url": %q, %s}}}`, strings.Join(more, ""), w.name, w.URL, api))
	w.gateway = w.start()
}

func (w *world) start(flags ...string) *process {
	return startGateway(w, clusterAddrs(w), w.file, []string{"API_KEY=file-secret", "API_ACCOUNT=wayfarer"}, flags...)
}

// response is "STATUS OUTCOME BODY".
type response struct {
	text   string
	header http.Header
}

var plainClient = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// sendTo takes headers as names and values in turn. An empty value removes one.
func (w *world) sendTo(gateway *process, line, body string, headers ...string) response {
	method, path, _ := strings.Cut(line, " ")
	req, err := http.NewRequestWithContext(w.Context(), method, gateway.url+"/"+w.name+path, strings.NewReader(body))
	if err != nil {
		return response{text: err.Error()}
	}
	req.Header.Set("Intentledger-Task", w.name)
	for pair := range slices.Chunk(headers, 2) {
		if req.Header.Set(pair[0], pair[1]); pair[1] == "" {
			req.Header.Del(pair[0])
		}
	}
	req.Host = req.Header.Get("Host")
	return exchange(plainClient, req)
}

func exchange(through *http.Client, req *http.Request) response {
	res, err := through.Do(req)
	if err != nil {
		return response{text: err.Error()}
	}
	defer res.Body.Close()
	data, _ := io.ReadAll(res.Body)
	return response{fmt.Sprintf("%d %s %s", res.StatusCode, res.Header.Get("Intentledger-Outcome"), data), res.Header}
}

// expect returns the pattern's last group.
func (w *world) expect(line, body, pattern string, headers ...string) string {
	w.Helper()
	got := w.sendTo(w.gateway, line, body, headers...)
	groups := regexp.MustCompile("(?s)^" + pattern).FindStringSubmatch(got.text)
	if groups == nil {
		w.Fatalf("%s %.200s\ngot  %.600s\nwant %s", line, body, got.text, pattern)
	}
	return groups[len(groups)-1]
}

func (w *world) expectRows(want int) {
	w.Helper()
	if rows := w.standing(); len(rows) != want {
		w.Fatalf("the API has %.600v, want %d rows", rows, want)
	}
}

func (w *world) expectNothingListed() {
	w.Helper()
	if task, err := connect(w, clusterAddrs(w)).GetTask(w.Context(), w.name); err != nil || len(task.Open) > 0 {
		w.Errorf("open or listed: %v, %v", task.GetOpen(), err)
	}
}

// dieDuring kills the gateway while the API has a request, before or after that acts, and starts another.
func (w *world) dieDuring(line, body string, acts bool, headers ...string) {
	w.Helper()
	dying := w.gateway
	w.onNext(func(_ http.ResponseWriter, act func() object) {
		if acts {
			act()
		}
		dying.kill()
	})
	if got := w.sendTo(dying, line, body, headers...); got.header != nil {
		w.Fatalf("a gateway that was to die answered %s", got.text)
	}
	w.gateway = w.start()
}
