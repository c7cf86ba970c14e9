package main

import (
	"flag"
	"fmt"
	"testing"

	"intentledger/internal/rigs/wayfarer/workload"
)

var (
	firstSeed = flag.Uint64("seed", 1, "of the first generated workload")
	workloads = flag.Uint64("workloads", 1, "how many generated workloads to run")
	basePort  = flag.String("base-port", "0", "for the nodes of the generated workloads")
)

func TestGeneratedWorkloadsHaveCleanAudits(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*workloads; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			secure, transport := seed%3 == 0, []string{"stream", "stream", "proto", "json"}[seed%4]
			text, err := workload.Generate(seed, !secure)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() {
				if t.Failed() {
					t.Logf("the workload, for --tls=%v --transport %s:\n%s", secure, transport, text)
				}
			})
			o := run(t, write(t, string(text)), fmt.Sprint("--tls=", secure), "--transport", transport, "--base-port", *basePort)
			o.mustBeClean(t)
			t.Logf("%d effects, %d reads, %d crashes, %d pauses; the generator kept up: %v",
				o.EffectsBooked, o.ReadWait.Count, o.Drawn.Crashes, o.Drawn.Pauses, o.Generator.KeptUp)
		})
	}
}
