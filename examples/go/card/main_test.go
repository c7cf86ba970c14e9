package main

import (
	"errors"
	"maps"
	"os"
	"regexp"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestTheRefundIsMadeOnce(t *testing.T) {
	t.Setenv("INTENTLEDGER_CA", "")
	totals, err := run(t.Context(), clustertest.Start(t, 1).Addrs())
	if want := map[string]int64{"lodging": 300, "payment": 220}; err != nil || !maps.Equal(totals, want) {
		t.Errorf("the totals are %v, with error %v; want %v", totals, err, want)
	}
}

func TestTheGuideShowsThisProgram(t *testing.T) {
	guide, guideErr := os.ReadFile("../../../docs/sdk.md")
	program, programErr := os.ReadFile("main.go")
	if err := errors.Join(guideErr, programErr); err != nil {
		t.Fatal(err)
	}
	shown := regexp.MustCompile("(?s)```go\n(.+?)```").FindAllStringSubmatch(string(guide), -1)
	if len(shown) != 1 || !strings.HasSuffix(string(program), shown[0][1]) {
		t.Error("the Go code of docs/sdk.md is not the end of main.go")
	}
}
