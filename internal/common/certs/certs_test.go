package certs_test

import (
	"bytes"
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"intentledger/internal/common/apikey"
	"intentledger/internal/common/certs"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func issue(dir string, hosts ...string) string {
	return must(must(certs.OpenAuthority(dir)).IssueNode(hosts...))
}

// accepts reports whether the listening node lets the dialling one in.
func accepts(listening, dialling *tls.Config) bool {
	near, far := net.Pipe()
	defer near.Close()
	dialling = dialling.Clone()
	dialling.ServerName = "localhost"
	go func() {
		defer far.Close()
		_, _ = tls.Client(far, dialling).Read(make([]byte, 1))
	}()
	return tls.Server(near, listening).Handshake() == nil
}

func TestPeersNeedACertificateOfTheSameAuthority(t *testing.T) {
	dir := t.TempDir()
	old := must(certs.LoadNode(issue(dir, "a.invalid"), "a.invalid"))
	added := must(certs.LoadNode(issue(dir, "b.invalid", "2001:db8::2"), "b.invalid", "2001:db8::2"))
	if !accepts(old.PeerTLS(), added.PeerTLS()) || added.FirstKey != old.FirstKey {
		t.Error("a node that was added later does not fit in")
	}
	foreign := must(certs.LoadNode(issue(t.TempDir(), "a.invalid")))
	if accepts(old.PeerTLS(), &tls.Config{RootCAs: old.PeerTLS().RootCAs}) {
		t.Error("a client with only the CA passed for a node")
	}
	if accepts(old.PeerTLS(), &tls.Config{RootCAs: old.PeerTLS().RootCAs, Certificates: foreign.PeerTLS().Certificates}) {
		t.Error("another cluster's node was accepted")
	}
}

func TestNodeFolderHoldsOnlyItsOwnSecret(t *testing.T) {
	dir := t.TempDir()
	node := issue(dir, "a.invalid")
	for _, secret := range []string{filepath.Join(dir, certs.CAKeyFile), filepath.Join(dir, certs.FirstKeyFile), filepath.Join(node, "node.key")} {
		if mode := must(os.Stat(secret)).Mode().Perm(); mode != 0o600 {
			t.Errorf("%s has mode %v", secret, mode)
		}
		for _, file := range must(filepath.Glob(filepath.Join(node, "*"))) {
			if file != secret && bytes.Contains(must(os.ReadFile(file)), must(certs.ReadText(secret))) {
				t.Errorf("%s holds %s", file, secret)
			}
		}
	}
}

func TestNewFirstKeyReachesEveryNodeFolder(t *testing.T) {
	dir := t.TempDir()
	node := issue(dir, "a.invalid")
	old := must(certs.LoadNode(node)).FirstKey
	if err := must(certs.OpenAuthority(dir)).NewFirstKey(); err != nil {
		t.Fatal(err)
	}
	secret := string(must(certs.ReadText(filepath.Join(dir, certs.FirstKeyFile))))
	if got := must(certs.LoadNode(node)).FirstKey; got == old || got != apikey.HashOf(secret) {
		t.Error("the node does not have the new key's hash")
	}
}

func TestAuthorityIsNeverMadeOverOtherFiles(t *testing.T) {
	dir := t.TempDir()
	issue(dir, "a.invalid")
	if err := os.Remove(filepath.Join(dir, certs.CAKeyFile)); err != nil {
		t.Fatal(err)
	}
	if _, err := certs.OpenAuthority(dir); err == nil || !strings.Contains(err.Error(), certs.CAKeyFile) {
		t.Fatalf("got %v", err)
	}
}

func TestFilesSavedOnWindowsLoad(t *testing.T) {
	node := issue(t.TempDir(), "a.invalid")
	for _, file := range must(filepath.Glob(filepath.Join(node, "*"))) {
		saved := "\ufeff" + strings.ReplaceAll(string(must(os.ReadFile(file))), "\n", "\r\n")
		if err := os.WriteFile(file, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := certs.LoadNode(node, "a.invalid"); err != nil {
		t.Fatal(err)
	}
}
