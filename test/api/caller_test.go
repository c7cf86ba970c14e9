package api

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"intentledger/internal/common/certs"
	"intentledger/internal/tools/localcluster"
)

// A caller speaks to one node, with one key, as curl would.
type caller struct {
	t     *testing.T
	addr  string
	trust *tls.Config // Nil for plain HTTP.
	key   string
}

func callerOf(t *testing.T, c *localcluster.Cluster, node int) caller {
	k := caller{t: t, addr: c.Nodes[node].Addr, key: c.Credentials.Key}
	if c.Credentials.CAFile != "" {
		k.trust = &tls.Config{RootCAs: must(certs.LoadPool(c.Credentials.CAFile))}
	}
	return k
}

func (k caller) withKey(key string) caller {
	k.key = key
	return k
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// request makes a call to a method such as "Ledger/Begin".
func (k caller) request(method, body string) *http.Request {
	scheme := "http"
	if k.trust != nil {
		scheme = "https"
	}
	req := must(http.NewRequestWithContext(k.t.Context(), http.MethodPost, scheme+"://"+k.addr+"/intentledger.v1."+method, strings.NewReader(body)))
	req.Header.Set("Content-Type", "application/json")
	if k.key != "" {
		req.Header.Set("Authorization", "Bearer "+k.key)
	}
	return req
}

// An answer has the status 0 if there was no response.
type answer struct {
	t      *testing.T
	status int
	text   string
}

func (k caller) send(req *http.Request) answer {
	transport := &http.Transport{TLSClientConfig: k.trust, ExpectContinueTimeout: time.Minute}
	defer transport.CloseIdleConnections()
	res, err := transport.RoundTrip(req)
	if err != nil {
		return answer{k.t, 0, err.Error()}
	}
	defer res.Body.Close()
	text, _ := io.ReadAll(res.Body)
	return answer{k.t, res.StatusCode, string(text)}
}

func (k caller) call(method, format string, args ...any) answer {
	return k.send(k.request(method, fmt.Sprintf(format, args...)))
}

// ok makes a call that must succeed.
func (k caller) ok(method, format string, args ...any) answer {
	k.t.Helper()
	a := k.call(method, format, args...)
	if a.status != http.StatusOK {
		k.t.Fatalf("%s: %d %s", method, a.status, a.text)
	}
	return a
}

// get returns the value at a path such as "effects.0.seq", or "" if there is none.
func (a answer) get(path string) string {
	var value any
	_ = json.Unmarshal([]byte(a.text), &value)
	for step := range strings.SplitSeq(path, ".") {
		switch v := value.(type) {
		case map[string]any:
			value = v[step]
		case []any:
			if value = nil; must(strconv.Atoi(step)) < len(v) {
				value = v[must(strconv.Atoi(step))]
			}
		default:
			return ""
		}
	}
	if value == nil {
		return ""
	}
	return fmt.Sprint(value)
}

// has checks pairs of a path and its value.
func (a answer) has(pairs ...string) answer {
	a.t.Helper()
	for i := 0; i < len(pairs); i += 2 {
		if got := a.get(pairs[i]); got != pairs[i+1] {
			a.t.Fatalf("%s is %q, not %q, in %d %.1000s", pairs[i], got, pairs[i+1], a.status, a.text)
		}
	}
	return a
}

// fails checks the error's code, and that its message mentions something.
func (a answer) fails(code, mention string) answer {
	a.t.Helper()
	if a.get("code") != code || !strings.Contains(a.get("message"), mention) {
		a.t.Errorf("got %d %.1000s; want %s, mentioning %q", a.status, a.text, code, mention)
	}
	return a
}

// begin starts an attempt with a long lease, and returns it as JSON.
func (k caller) begin(task, step, id string) string {
	k.t.Helper()
	a := k.ok("Ledger/Begin", `{"task":%q,"step":%q,"attempt_id":%q,"lease_ms":600000,"takeover":true}`, task, step, id)
	return fmt.Sprintf(`{"task":%q,"step":%q,"epoch":%s}`, task, step, a.get("attempt.epoch"))
}

// claim asks for some nights at the provider "hotels".
func (k caller) claim(attempt, id string, from, to int) answer {
	return k.call("Ledger/Claim", `{"attempt":%s,"claim_id":%q,"provider":"hotels","intent":{"kind":"lodging","span":{"from":%d,"to":%d}}}`, attempt, id, from, to)
}

// book makes one committed effect, and returns its token.
func (k caller) book(task string) string {
	k.t.Helper()
	attempt := k.begin(task, "hotel", "a1")
	token := k.claim(attempt, "c1", 3, 6).has("granted", "true").get("claim.token")
	k.ok("Ledger/Commit", `{"attempt":%s,"token":%q}`, attempt, token)
	return token
}

func (k caller) grpc() *grpc.ClientConn {
	creds := insecure.NewCredentials()
	if k.trust != nil {
		creds = credentials.NewTLS(k.trust)
	}
	conn := must(grpc.NewClient(k.addr, grpc.WithTransportCredentials(creds)))
	k.t.Cleanup(func() { conn.Close() })
	return conn
}

func (k caller) exchange() grpc.ClientStream {
	ctx := metadata.AppendToOutgoingContext(k.t.Context(), "authorization", "Bearer "+k.key)
	return must(k.grpc().NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/intentledger.v1.Stream/Exchange"))
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never true: %s", what)
		}
	}
}
