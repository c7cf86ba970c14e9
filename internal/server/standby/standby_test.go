package standby

import (
	"math"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func TestOnlyItsOwnCallingOffLiftsASeal(t *testing.T) {
	for _, c := range []struct {
		copy *v1.Departure
		want uint64
	}{
		{nil, 7},
		{&v1.Departure{Number: 5, State: CalledOff, CalledOff: []uint64{5}}, 7},
		{&v1.Departure{Number: 9, State: CalledOff, CalledOff: []uint64{9}}, 7},
		{&v1.Departure{Number: 9, State: Sealing}, 7},
		{&v1.Departure{Number: 9, State: Sealing, CalledOff: []uint64{7}}, 9},
		{&v1.Departure{Number: 7, State: CalledOff, CalledOff: []uint64{7}}, 0},
	} {
		if got := NextSeal(7, c.copy); got != c.want {
			t.Errorf("%v turns the seal 7 into %d", c.copy, got)
		}
	}
}

func TestADirectoryThatHasGoneBack(t *testing.T) {
	to := &v1.Successor{Cluster: "second"}
	sealing, moved := &v1.Departure{Number: 7, State: Sealing, To: to}, &v1.Departure{Number: 7, State: Moved, To: to}
	calledOff := func(n uint64) *v1.Departure {
		return &v1.Departure{Number: n, State: CalledOff, CalledOff: []uint64{n}}
	}
	for _, c := range [][3]*v1.Departure{
		{nil, moved, moved}, {sealing, moved, moved}, {calledOff(9), moved, moved},
		{sealing, calledOff(7), calledOff(7)}, {sealing, calledOff(9), sealing}, {nil, sealing, sealing},
	} {
		for own := range 2 {
			d := &wire.Directory{Departure: c[own].CloneVT(), Generation: 1000}
			Merge(d, &wire.Directory{Departure: c[1-own]})
			Depart(d, &v1.DepartRequest{State: CalledOff, Number: 7, To: to})
			if Depart(d, &v1.DepartRequest{State: Moved, Number: 7, To: to}); d.Departure.State != c[2].State {
				t.Errorf("%v and the copy %v come to %v", c[own], c[1-own], d.Departure)
			}
		}
	}
}

func TestAPartitionIsWholeOnlyWithAllItsSources(t *testing.T) {
	routes, copies := []*v1.Route{{}, {FirstHash: 100}}, Copies{}
	for _, c := range []struct {
		reached *v1.SourceCopy
		want    int64
	}{
		{&v1.SourceCopy{FirstHash: 300, LastHash: math.MaxUint64, WholeBeforeMs: 5}, 0},
		{&v1.SourceCopy{LastHash: 149, WholeBeforeMs: 6}, 0},
		{&v1.SourceCopy{FirstHash: 150, LastHash: 299, WholeBeforeMs: 7}, 5},
		{&v1.SourceCopy{LastHash: 149}, 5},
		{&v1.SourceCopy{LastHash: 149, WholeBeforeMs: 2, Position: &v1.LogPosition{Index: 1}}, 2}, // A clock was ahead.
		{&v1.SourceCopy{LastHash: 149, WholeBeforeMs: 1}, 2},
	} {
		if copies, _ = copies.With(c.reached, 0); copies.WholeBeforeMs(routes, 2) != c.want {
			t.Errorf("%v is not whole before %d", copies, c.want)
		}
	}
	if _, fits := copies.With(&v1.SourceCopy{LastHash: 149}, 2); fits {
		t.Error("a load may leave a gap")
	}
}
