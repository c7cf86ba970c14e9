package audit

import "testing"

func TestOnlyATaskAtRestShrinksAndItsTombstoneIsTrue(t *testing.T) {
	idle, busy, held := Remains{Known: true, Effects: 2}, Remains{Known: true, Busy: true, Effects: 2}, Remains{Known: true, Held: 5, Effects: 2}
	tombstone, locker := Remains{Known: true, Shrunk: true, Effects: 2}, Remains{Known: true, Excludes: true, Effects: 2}
	for pair, want := range map[[2]Remains]int64{
		{idle, tombstone}: 0, {busy, busy}: 0, {held, held}: 0, {locker, locker}: 0,
		{idle, idle}: 1, {busy, tombstone}: 1, {held, tombstone}: 1, {locker, tombstone}: 1,
		{idle, {Shrunk: true, Effects: 1}}: 1, {idle, {Shrunk: true, Effects: 2, Begins: true}}: 1,
	} {
		a := New(Options{TaskName: func(uint32) string { return "trip" }})
		if a.JudgeErasure(0, pair[0], pair[1]); a.Result().Violations[WrongErasures] != want {
			t.Errorf("%+v does not count %d", pair, want)
		}
	}
}
