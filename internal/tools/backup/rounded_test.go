package backup

import (
	"slices"
	"testing"
)

func TestAnIDOf16DigitsThatEndsInZeroNeedsAColumnThatWasKeptWhole(t *testing.T) {
	const doubtful, whole = "4111111111111110", "4111111111111112"
	for _, c := range []struct {
		tasksAndSubjects [][2]string
		refused          []bool
	}{
		{[][2]string{{"trip", doubtful}}, []bool{true}},
		{[][2]string{{"trip", doubtful}, {"trip", "411111111111111"}}, []bool{true, false}},
		{[][2]string{{"trip", doubtful}, {"trip", whole}}, []bool{false, false}},
		{[][2]string{{doubtful, "ann"}, {"trip", whole}}, []bool{true, false}},
	} {
		var rows []Row
		for _, ids := range c.tasksAndSubjects {
			effect, err := ParseEffect(map[string]string{"task": ids[0], "subject": ids[1], "kind": "lodging", "provider": "hotel"})
			must(t, err)
			rows = append(rows, Row{Effect: effect})
		}
		RefuseRounded(rows)
		if !slices.EqualFunc(rows, c.refused, func(row Row, refused bool) bool { return (row.Err != nil) == refused }) {
			t.Errorf("%v gives %v", c.tasksAndSubjects, rows)
		}
	}
}
