package memory

import (
	"math"
	"slices"
	"testing"
)

func TestOnlyAHeapThatGrowsBrisklyIsGivenARunway(t *testing.T) {
	var touched []uintptr
	r := runway{starts: []uintptr{0, 1, 2, 3, 4, 5}, touch: func(start uintptr) { touched = append(touched, start) }}
	for held := int64(0); held < 2*pieceBytes; held += briskGrowth / 2 {
		r.keepAhead(held, math.MaxInt64)
	}
	if len(touched) > 0 {
		t.Fatalf("a slow heap had %v touched", touched)
	}
	for held := int64(2 * pieceBytes); held < 8*pieceBytes; held += 2 * briskGrowth {
		r.keepAhead(held+briskGrowth, math.MaxInt64)
		if next := uintptr(held/pieceBytes + 1); next < 6 && !slices.Contains(touched, next) {
			t.Fatalf("at %d MiB, only %v had been touched", held/mib, touched)
		}
	}
	if !slices.Equal(touched, []uintptr{2, 3, 4, 5}) {
		t.Errorf("%v were touched", touched)
	}
}

func TestASpurtTouchesLittleAtATimeAndStopsAtTheGoal(t *testing.T) {
	const goal = 30 * pieceBytes
	touches := 0
	r := runway{starts: make([]uintptr, 128), touch: func(uintptr) { touches++ }}
	r.keepAhead(25*pieceBytes, math.MaxInt64)
	if touches != mostPiecesPerLook {
		t.Fatalf("one look touched %d pieces", touches)
	}
	for held := int64(26 * pieceBytes); held <= goal; held += pieceBytes {
		r.keepAhead(held, goal)
	}
	if r.touched != goal/pieceBytes+2 {
		t.Errorf("%d pieces are touched, for a goal of %d", r.touched, goal/pieceBytes)
	}
}
