package workload

import (
	"bytes"
	"testing"
)

func TestGeneratedWorkloadsAreValidAndFollowFromTheirSeeds(t *testing.T) {
	faults := map[any]bool{}
	for seed := range uint64(300) {
		text, _ := Generate(seed, true)
		again, _ := Generate(seed, true)
		w, err := Parse(text)
		if err != nil || !bytes.Equal(text, again) {
			t.Fatalf("seed %d: %v\n%s\n%s", seed, err, text, again)
		}
		for _, e := range w.Events {
			faults[e.Do] = true
		}
	}
	if len(faults) != 9 {
		t.Errorf("the only kinds of event are %v", faults)
	}
}
