package clustertest

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster"
)

// StartRelay runs intentledger relay until the test ends, and returns its address. The relay's environment
// has the operator's key, which it must never use.
func StartRelay(t testing.TB, c *localcluster.Cluster) string {
	t.Helper()
	relay := exec.CommandContext(t.Context(), Binary(t, "intentledger"), "relay", "--addr", strings.Join(c.Addrs(), ","), "--listen", "127.0.0.1:0")
	relay.Env, relay.Stderr = append(os.Environ(), "INTENTLEDGER_CA="+c.Credentials.CAFile, "INTENTLEDGER_KEY="+c.Credentials.Key), os.Stderr
	out, err := relay.StdoutPipe()
	if err == nil {
		err = relay.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = relay.Wait() })
	line, err := bufio.NewReader(out).ReadString('\n')
	if err != nil {
		t.Fatalf("the relay did not start: %v", err)
	}
	return strings.TrimSpace(strings.TrimPrefix(line, "relaying at "))
}
