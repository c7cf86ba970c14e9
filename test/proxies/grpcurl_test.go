//go:build proxies

package proxies

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestGrpcurl(t *testing.T) {
	t.Run("keyless", func(t *testing.T) {
		useGrpcurl(t, clustertest.Start(t, 1).Addrs()[0], "-plaintext")
	})
	t.Run("secured", func(t *testing.T) {
		cluster := clustertest.StartWith(t, localcluster.Options{Nodes: 1, Secure: true})
		addr, ca := cluster.Addrs()[0], cluster.Credentials.CAFile
		useGrpcurl(t, addr, "-cacert", ca, "-H", "Authorization: Bearer "+cluster.Credentials.Key)
		expectGrpcurl(t, `Unauthenticated.*needs an API key`, "-cacert", ca, addr, "list")
		expectGrpcurl(t, `Unauthenticated.*is unknown`, "-cacert", ca, "-H", "Authorization: Bearer wrong", addr, "list")
	})
}

// useGrpcurl lists, describes and calls, with no proto files.
func useGrpcurl(t *testing.T, addr string, flags ...string) {
	expect := func(pattern string, args ...string) { expectGrpcurl(t, pattern, slices.Concat(flags, args)...) }
	expect(`v1.Admin.*v1.Backup.*v1.Ledger.*v1.Review.*v1.Stream`, addr, "list")
	expect(`"status": "SERVING"`, addr, "grpc.health.v1.Health/Check")
	expect(`string claim_id = `, addr, "describe", "intentledger.v1.ClaimRequest")
	begin := `{"task": "grpcurl", "step": "hotel", "attempt_id": "a1", "lease_ms": 600000}`
	expect(`"epoch": "1"`, "-d", begin, addr, "intentledger.v1.Ledger/Begin")
	expect(`FailedPrecondition.*"reason": "REASON_BUSY"`, "-d", strings.Replace(begin, "a1", "a2", 1), addr, "intentledger.v1.Ledger/Begin")
	expect(`"id": "7".*"getTask"`, "-d", `{"ops": [{"id": 7, "get_task": {"task": "grpcurl"}}]}`, addr, "intentledger.v1.Stream/Exchange")
}

func expectGrpcurl(t *testing.T, pattern string, args ...string) {
	out, err := exec.Command("grpcurl", append([]string{"-max-time", "60"}, args...)...).CombinedOutput()
	if !regexp.MustCompile("(?s)" + pattern).Match(out) {
		t.Errorf("grpcurl %s ended with %v, and did not print %q:\n%s", args[len(args)-1], err, pattern, out)
	}
}
