package upgrade

import (
	"flag"
	"os/exec"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

var earlierSDKs = flag.String("earlier-sdks", "", "a Python for each release before the last, with its SDK, oldest first and joined by commas")

func TestAnEarlierSDKWorksRightlyOrIsRefusedClearly(t *testing.T) {
	if *earlierSDKs == "" {
		t.Skip("it needs the earlier releases: run .ci/released")
	}
	workers := "refused" // Only the first release's are.
	for python := range strings.SplitSeq(*earlierSDKs, ",") {
		addr := clustertest.Start(t, 1).Addrs()[0]
		if output, err := exec.CommandContext(t.Context(), python, "testdata/earlier_sdk.py", addr, workers).CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", python, err, output)
		}
		workers = "works"
	}
}
