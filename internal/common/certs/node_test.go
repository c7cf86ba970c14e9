package certs

import (
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const testHost = "a.invalid"

// A watched node is polled by hand, so that no test waits for a clock.
type watched struct {
	watcher
	t         *testing.T
	authority *Authority
	logged    strings.Builder
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newAuthority(t *testing.T) *Authority {
	authority, err := OpenAuthority(t.TempDir())
	check(t, err)
	return authority
}

func watch(t *testing.T) *watched {
	w := &watched{t: t, authority: newAuthority(t)}
	dir, err := w.authority.IssueNode(testHost)
	check(t, err)
	w.node, err = LoadNode(dir, testHost)
	check(t, err)
	w.log = slog.New(slog.NewTextHandler(&w.logged, nil))
	return w
}

// issued returns a node's files from an authority, with a certificate that lasts for life.
func issued(t *testing.T, a *Authority, host string, life time.Duration, uses ...x509.ExtKeyUsage) files {
	dir := t.TempDir()
	check(t, issue(dir, nodeCertFile, nodeKeyFile, &a.signer, life, &x509.Certificate{DNSNames: []string{host}, ExtKeyUsage: uses}))
	check(t, a.share(dir, CAFile))
	source, err := readFiles(dir)
	check(t, err)
	return source
}

func (w *watched) put(source files) {
	for file, text := range map[string]string{CAFile: source.ca, nodeCertFile: source.cert, nodeKeyFile: source.key} {
		check(w.t, os.WriteFile(filepath.Join(w.node.dir, file), []byte(text), private))
	}
}

// takes reports whether the node uses these files once they have settled.
func (w *watched) takes(source files) bool {
	w.put(source)
	w.poll()
	w.poll()
	taken := w.node.inUse.Load().source == source
	if w.node.Refused() == taken {
		w.t.Errorf("taken and refused are both %v", taken)
	}
	return taken
}

func TestARenewalIsTakenUpOnceItHasSettled(t *testing.T) {
	w := watch(t)
	port := w.node.ClientTLS()
	renewed := issued(t, w.authority, testHost, time.Hour)
	w.put(files{ca: renewed.ca, cert: w.node.inUse.Load().source.cert, key: renewed.key})
	w.poll()
	if !w.takes(renewed) || strings.Contains(w.logged.String(), "WARN") {
		t.Fatalf("the log says: %s", &w.logged)
	}
	node, authority := w.node.Expiry()
	if time.Until(node) > time.Hour || !authority.Equal(w.authority.signer.Leaf.NotAfter) {
		t.Errorf("the node expires at %v, and its authority at %v", node, authority)
	}
	shown, err := port.GetCertificate(nil)
	check(t, err)
	if !shown.Leaf.NotAfter.Equal(node) || !w.node.PeerTLS().Certificates[0].Leaf.NotAfter.Equal(node) {
		t.Error("a port still shows the old certificate")
	}
}

func TestBadFilesKeepTheOldOnesAndAreExplainedOnce(t *testing.T) {
	w := watch(t)
	old := w.node.inUse.Load()
	good, foreign := issued(t, w.authority, testHost, time.Hour), issued(t, newAuthority(t), testHost, time.Hour)
	half := func(text string) string { return text[:len(text)/2] }
	for _, bad := range []struct {
		source files
		why    string
	}{
		{files{good.ca, half(good.cert), good.key}, "certificate input"},
		{files{good.ca, good.cert, half(good.key)}, "key input"},
		{files{good.ca, good.cert, old.source.key}, "does not match"},
		{files{"", good.cert, good.key}, "ca.crt: it is empty"},
		{files{good.ca + "\n" + half(foreign.ca), good.cert, good.key}, "ca.crt: it does not end with a whole"},
		{files{half(foreign.ca) + "\n" + good.ca, good.cert, good.key}, "ca.crt: one of its PEM certificates is damaged"},
		{files{foreign.ca, good.cert, good.key}, "unknown authority"},
		{issued(t, w.authority, "b.invalid", time.Hour), "not a.invalid"},
		{issued(t, w.authority, testHost, -time.Hour), "expired"},
		{issued(t, w.authority, testHost, time.Hour, x509.ExtKeyUsageServerAuth), "for calling other nodes"},
		{foreign, "both authorities first"},
		{files{good.ca + "\n" + foreign.ca, foreign.cert, foreign.key}, "both authorities first"},
	} {
		w.logged.Reset()
		taken := w.takes(bad.source)
		w.poll()
		if taken || w.node.inUse.Load() != old || strings.Count(w.logged.String(), bad.why) != 1 {
			t.Errorf("want one refusal with %q, got: %s", bad.why, &w.logged)
		}
	}
	check(t, os.Remove(filepath.Join(w.node.dir, nodeKeyFile)))
	w.poll()
	w.poll()
	if !strings.Contains(w.logged.String(), "node.key: no such file") || w.node.inUse.Load() != old {
		t.Errorf("without a key, the log says: %s", &w.logged)
	}
	if !w.takes(good) {
		t.Error("good files were refused after bad ones")
	}
}

func TestAnAuthorityIsReplacedInThreeSteps(t *testing.T) {
	w := watch(t)
	old, next := w.node.inUse.Load().source, issued(t, newAuthority(t), testHost, time.Hour)
	both := old.ca + "\n" + next.ca
	if !w.takes(files{both, old.cert, old.key}) {
		t.Fatal("both authorities were refused")
	}
	if w.takes(next) {
		t.Fatal("the old authority was dropped while peers still had its certificates")
	}
	if !w.takes(files{both, next.cert, next.key}) || !w.takes(next) {
		t.Fatalf("the log says: %s", &w.logged)
	}
}
