package netaddr_test

import (
	"testing"

	"intentledger/internal/common/netaddr"
)

func TestLoopback(t *testing.T) {
	for addr, want := range map[string]bool{
		"127.0.0.1:7400": true, "127.8.9.1": true, "[::1]:7400": true, "[::1]": true, "LocalHost:7400": true,
		"": false, ":7400": false, "0.0.0.0:7400": false, "[::]:7400": false, "192.0.2.1:7400": false,
		"localhost.example:7400": false, "127.0.0.1.example": false,
	} {
		if netaddr.Loopback(addr) != want {
			t.Errorf("Loopback(%q) is not %v", addr, want)
		}
	}
}

func TestPeer(t *testing.T) {
	for addr, want := range map[string]string{
		"a:7400": "a:7401", "[::1]:9": "[::1]:10", ":7400": ":7401",
		"a": "", "a:0": "", "a:65535": "", "a:65536": "", "a:http": "",
	} {
		if got, err := netaddr.Peer(addr); got != want || (err != nil) != (want == "") {
			t.Errorf("Peer(%q) = %q, %v", addr, got, err)
		}
	}
}
