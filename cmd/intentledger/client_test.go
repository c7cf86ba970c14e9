package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"intentledger/internal/tools/apiclient"
)

func flagsWithKeyFile(t *testing.T, saved string) *clientFlags {
	t.Helper()
	path := filepath.Join(t.TempDir(), "on-call.key")
	if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
		t.Fatal(err)
	}
	return &clientFlags{addrs: "127.0.0.1:7400", keyFile: path, choose: apiclient.NewOfAny} // With one address, dial connects to nothing.
}

func TestAKeyThatPowerShellRedirectedToAFileIsRead(t *testing.T) {
	key := "ilk_" + strings.Repeat("a7", 32)
	saved, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(key + "\r\n")
	if err != nil {
		t.Fatal(err)
	}
	client, err := flagsWithKeyFile(t, saved).dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if client.Key() != key {
		t.Errorf("got the key %q", client.Key())
	}
}

func TestAnEmptyKeyFileIsNamed(t *testing.T) {
	if _, err := flagsWithKeyFile(t, "\n").dial(t.Context()); err == nil || !strings.Contains(err.Error(), "on-call.key is empty") {
		t.Errorf("got %v", err)
	}
}
