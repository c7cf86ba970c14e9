package mcp

import (
	"crypto/rand"
	"encoding/pem"
	"errors"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// secured is a world whose cluster has TLS and keys. It has a namespace to itself.
type secured struct {
	*world
	root *apiclient.Client
	ca   string
}

func TestWithTLSAndKeys(t *testing.T) {
	cluster := clustertest.StartWith(t, localcluster.Options{Nodes: 1, Secure: true})
	root, err := apiclient.New(cluster.Nodes[0].Addr, cluster.Credentials)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(root.Close)
	for name, scenario := range map[string]func(secured){
		"an operator sets providers, and an agent uses them": operatorThenAgent,
		"a command upstream gets no key": func(w secured) {
			w.use(w.key(v1.Role_ROLE_OPERATOR))
			commandUpstream(w.world)
		},
		"the upstream has TLS too":          upstreamWithTLS,
		"bad credentials stop the start":    badCredentials,
		"a revoked key sends nothing":       revokedKey,
		"a revocation during a call doubts": revokedDuringCall,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(secured{newWorld(t, cluster.Addrs()), root, cluster.Credentials.CAFile})
		})
	}
}

func (w secured) key(role v1.Role) *v1.CreateKeyResponse {
	key, err := w.root.Admin.CreateKey(w.Context(), &v1.CreateKeyRequest{Name: rand.Text(), Namespace: w.trip, Role: role})
	if err != nil {
		w.Fatal(err)
	}
	return key
}

func (w secured) revoke(key *v1.CreateKeyResponse) {
	if _, err := w.root.Admin.RevokeKey(w.Context(), &v1.RevokeKeyRequest{Name: key.Key.Name}); err != nil {
		w.Error(err)
	}
}

func (w secured) use(key *v1.CreateKeyResponse) {
	w.flags, w.env = nil, []string{"INTENTLEDGER_KEY=" + key.Secret, "INTENTLEDGER_CA=" + w.ca}
}

func (w secured) file(content string) string {
	file := filepath.Join(w.TempDir(), "file")
	if err := os.WriteFile(file, []byte(content), 0o600); err != nil {
		w.Fatal(err)
	}
	return file
}

// refusesToStart demands that the proxy says why and ends, with its agent still connected.
func (w secured) refusesToStart(pattern string) {
	w.Helper()
	cmd := w.command()
	var log strings.Builder
	cmd.Stderr = &log
	_, err := cmd.StdinPipe()
	if err = errors.Join(err, cmd.Start()); err != nil {
		w.Fatal(err)
	}
	defer time.AfterFunc(20*time.Second, func() { _ = cmd.Process.Kill() }).Stop()
	exit, _ := errors.AsType[*exec.ExitError](cmd.Wait())
	if exit == nil || exit.ExitCode() < 1 || !regexp.MustCompile("(?s)"+pattern).MatchString(log.String()) || strings.Contains(log.String(), "ilk_") {
		w.Errorf("the proxy ended with %v, and logged %q; want %q and no key", exit, log.String(), pattern)
	}
}

func operatorThenAgent(w secured) {
	w.use(w.key(v1.Role_ROLE_OPERATOR))
	first := w.start()
	first.expect(harbour("Quayside"), `ok`)
	_ = first.Close()

	// The flags win, and this proxy does the chores alone.
	w.env = []string{"INTENTLEDGER_KEY=ilk_wrong", "INTENTLEDGER_CA=" + w.file("wrong")}
	w.flags = []string{"--ca", w.ca, "--key-file", w.file("\ufeff" + w.key(v1.Role_ROLE_AGENT).Secret + "\r\n")}
	a := w.start()
	a.expect(harbour("Quayside"), repeated)
	a.expect(summit("Alpine"), instead)
	a.expect(tool("harbour_cancel", object{"id": "B1"}), `ok: Cancelled`)
	w.AfterNextBooking(func() error { return errors.New("gateway timeout") })
	a.expect(summit("Alpine"), `ok: .*"id":"B2".*confirmed that it took effect`)
	w.holds("Alpine")
}

func upstreamWithTLS(w secured) {
	upstream := httptest.NewTLSServer(w.Handler())
	w.Cleanup(upstream.Close)
	w.url = upstream.URL
	w.use(w.key(v1.Role_ROLE_OPERATOR))
	w.refusesToStart(`upstream: .*certificate`)
	w.env = append(w.env, "SSL_CERT_FILE="+w.file(string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: upstream.Certificate().Raw}))))
	w.start().expect(harbour("Quayside"), `ok`)
}

func badCredentials(w secured) {
	operator := w.key(v1.Role_ROLE_OPERATOR)
	w.use(w.key(v1.Role_ROLE_AGENT))
	w.refusesToStart(`providers\.\w+: .*has not been set`)
	w.use(operator)
	w.start().expect(harbour("Quayside"), `ok`)

	w.env = []string{"INTENTLEDGER_KEY=" + operator.Secret}
	w.refusesToStart(`speaks TLS`)
	w.env = []string{"INTENTLEDGER_CA=" + w.ca}
	w.refusesToStart(`API key`)
	w.use(&v1.CreateKeyResponse{Secret: "ilk_unknown"})
	w.refusesToStart(`API key`)
	w.use(w.key(v1.Role_ROLE_READER))
	w.refusesToStart(`reader`)

	// The key in the environment may be another namespace's, which knows nothing of these tasks.
	w.use(operator)
	w.flags = []string{"--key-file", w.file("\r\n")}
	w.refusesToStart(`--key-file: .* is empty`)
}

func revokedKey(w secured) {
	w.set("providers.harbour", `{}`) // With chores to serve, the proxy would end.
	w.set("providers.summit", `{}`)
	key := w.key(v1.Role_ROLE_OPERATOR)
	w.use(key)
	a := w.start()
	a.expect(harbour("Quayside"), `ok`)
	w.revoke(key)
	for until := time.Now().Add(20 * time.Second); time.Now().Before(until) && strings.HasPrefix(a.call(w.Context(), harbour("Quayside")), "ok"); {
		time.Sleep(20 * time.Millisecond) // Its stream may last a moment longer.
	}
	a.expect(harbour("Quayside", object{"guest": "bob"}), `error: Not done: the ledger is not set up.*Tell the user`)
	w.holds("Quayside")
}

func revokedDuringCall(w secured) {
	key := w.key(v1.Role_ROLE_OPERATOR)
	w.use(key)
	a := w.start()
	w.AfterNextBooking(func() error {
		w.revoke(key)
		time.Sleep(1500 * time.Millisecond)
		return nil
	})
	a.expect(harbour("Quayside"), `(`+unknown+`|broken)`)
	_ = a.Wait()

	w.use(w.key(v1.Role_ROLE_AGENT))
	next := w.start()
	next.expect(summit("Alpine"), instead+`.*Quayside`)
	w.holds("Quayside")
}
