package certs

import (
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestARunningNodeForgetsNoRevocation(t *testing.T) {
	w := watch(t)
	before, config := w.node.inUse.Load().source, w.node.PeerTLS()
	dir, err := w.authority.IssueNode("b.invalid")
	check(t, err)
	stolen, err := readCertificate(filepath.Join(dir, nodeCertFile))
	check(t, err)
	admitted := func() bool {
		w.poll()
		w.poll()
		return config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{stolen}}) == nil
	}
	if !admitted() {
		t.Fatal("a good certificate is refused")
	}
	w.authority.signer.Leaf.KeyUsage = x509.KeyUsageCertSign // As 0.6.0 made it.
	check(t, w.authority.Revoke(filepath.Join(dir, nodeCertFile)))
	if admitted() {
		t.Fatal("a revoked certificate is admitted")
	}
	if _, err := LoadNode(dir); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("its own node starts with: %v", err)
	}
	cutShort := w.node.inUse.Load().source
	cutShort.cert = cutShort.cert[:len(cutShort.cert)-40]
	if _, err := parseIdentity(cutShort, nil); err == nil {
		t.Error("a list that is cut short is taken for none")
	}
	if w.put(before); admitted() {
		t.Error("an old folder has let it back in")
	}
}

func TestARestartForgetsNoRevocationWhileTheAuthorityIsReplaced(t *testing.T) {
	w, data := watch(t), t.TempDir()
	check(t, w.node.Recall(data))
	dir, err := w.authority.IssueNode("b.invalid")
	check(t, err)
	stolen, err := readCertificate(filepath.Join(dir, nodeCertFile))
	check(t, err)
	check(t, w.authority.Revoke("b.invalid"))
	w.poll()
	w.poll()
	next := issued(t, newAuthority(t), testHost, time.Hour)
	w.put(files{w.node.inUse.Load().source.ca + "\n" + next.ca, next.cert, next.key})

	for folder, wantAdmitted := range map[string]bool{data: false, t.TempDir(): true} {
		restarted, err := LoadNode(w.node.dir, testHost)
		check(t, err)
		check(t, restarted.Recall(folder))
		err = restarted.PeerTLS().VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{stolen}})
		if (err == nil) != wantAdmitted {
			t.Errorf("on its own data folder: %v; the thief meets: %v", folder == data, err)
		}
	}
}
