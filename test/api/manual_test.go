package api

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestTheManualsCurlSessionRecoversFromACrash(t *testing.T) {
	for _, program := range []string{"bash", "curl", "jq"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(must(os.ReadFile("../../docs/api.md")), -1) {
		script.Write(block[1])
	}
	k := callerOf(t, clustertest.Start(t, 1), 0)
	out, err := exec.CommandContext(t.Context(), "bash", "-ec", strings.ReplaceAll(script.String(), "127.0.0.1:7400", k.addr)).CombinedOutput()
	if err != nil || strings.Contains(string(out), `"code"`) || strings.Contains(string(out), `"granted"`) {
		t.Fatalf("%v: %s", err, out)
	}
	k.ok("Ledger/Begin", `{"task":"trip-7","step":"hotel","attempt_id":"a3","lease_ms":1000}`).has("done", "true")
	k.ok("Ledger/ListEffects", `{"task":"trip-7"}`).has("effects.0.claim.receipt", "cm9vbSAxMg==")
}
