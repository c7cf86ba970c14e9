package certs_test

import (
	"crypto/tls"
	"testing"

	"intentledger/internal/common/certs"
)

func TestAClientNeedsTLS12OrLater(t *testing.T) {
	node := must(certs.LoadNode(issue(t.TempDir(), "a.invalid")))
	for version, want := range map[uint16]bool{tls.VersionTLS10: false, tls.VersionTLS11: false, tls.VersionTLS12: true, tls.VersionTLS13: true} {
		client := &tls.Config{RootCAs: node.PeerTLS().RootCAs, MinVersion: version, MaxVersion: version}
		if got := accepts(node.ClientTLS(), client); got != want {
			t.Errorf("%s is accepted: %t", tls.VersionName(version), got)
		}
	}
}
