package memory

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestARunwayStartsAtTheHeapAndStopsWhereItIsWanted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var touched []uintptr
		r := runway{starts: []uintptr{0, 1, 2, 3, 4, 5}, touch: func(start uintptr) { touched = append(touched, start) }}
		for range 10 {
			r.extend(2*pieceBytes, 4*pieceBytes)
		}
		if !slices.Equal(touched, []uintptr{2, 3}) || r.end() != 4*pieceBytes {
			t.Errorf("%v were touched, and it ends at %d", touched, r.end())
		}
		r.extend(2*shrunkBy, 0)
		if r.extend(0, 0); r.end() != 0 {
			t.Error("memory that was given back counts as touched")
		}
		for range 10 {
			r.extend(0, 100*pieceBytes)
		}
		if r.end() != math.MaxInt64 {
			t.Error("a runway with no pieces left holds the heap back")
		}
	})
}

func TestALookTouchesLittleIfThatIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := runway{starts: make([]uintptr, 128), touch: func(uintptr) { time.Sleep(touchFor / 2) }}
		if r.extend(0, math.MaxInt64); r.touched != 2 {
			t.Errorf("%d pieces were touched", r.touched)
		}
	})
}

func TestSpareRoomGetsAFiftiethOfTheTime(t *testing.T) {
	for _, perPiece := range []time.Duration{100 * time.Microsecond, 10 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			r := runway{starts: make([]uintptr, 2048), touch: func(uintptr) { time.Sleep(perPiece) }}
			for range 5 * time.Second / lookEvery {
				r.extendSlowly(math.MaxInt64)
			}
			if spent := time.Duration(r.touched) * perPiece; spent != 100*time.Millisecond {
				t.Errorf("at %v a piece, it spent %v of 5 s", perPiece, spent)
			}
		})
	}
}
