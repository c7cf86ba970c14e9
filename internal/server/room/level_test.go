package room

import "testing"

func TestALevelIsLeftOnlyWithRoomToSpare(t *testing.T) {
	level := Ample
	for _, step := range []struct {
		free int64
		want Level
	}{{320, Ample}, {319, Tight}, {160, Tight}, {159, Short}, {169, Short}, {79, Scarce}, {89, Scarce}, {90, Short}, {170, Tight}, {0, Scarce}, {330, Ample}} {
		if level = level.After(Space{Free: step.free, Reserve: 160}); level != step.want {
			t.Fatalf("with %d free, the level is %d, not %d", step.free, level, step.want)
		}
	}
	if Ample.After(Space{}) != Ample || Ample.After(Space{Free: 1000, Reserve: 160, Refused: true}) != Scarce {
		t.Error("a disk that tells nothing must be ample, and one that refuses a write scarce")
	}
}

func TestAGroupGoesByItsRoomiestMajority(t *testing.T) {
	for _, each := range []struct {
		census  Census
		members int
		want    Level
	}{
		{Census{Ample: 2, Scarce: 1}, 3, Ample},
		{Census{Ample: 1, Short: 1, Scarce: 1}, 3, Short},
		{Census{Ample: 1, Scarce: 1}, 3, Scarce}, // The third is silent.
		{Census{Ample: 3, Scarce: 2}, 5, Ample},
		{Census{Ample: 2, Short: 3}, 5, Short},
		{Census{Short: 1}, 1, Short},
		{Census{Ample: 1}, 3, Ample},
	} {
		if got := each.census.OfMajority(each.members); got != each.want {
			t.Errorf("%v of %d: level %d, not %d", each.census, each.members, got, each.want)
		}
	}
}
