package backup

import "testing"

func TestAnIDOf16DigitsThatEndsInZeroIsRefusedBesideWholeOnes(t *testing.T) {
	parsed, err := ParseSheet([]byte("task,subject\ntrip,4111111111111110\ntrip,4111111111111112\ntrip,411111111111110\n4111111111111110,ann\n"),
		map[string]string{"kind": "lodging", "provider": "hotel"})
	must(t, err)
	for i, refused := range []bool{true, false, false, true} {
		if err := CheckDoubts(parsed.Rows[i].Effect, false); (err != nil) != refused {
			t.Errorf("line %d gives %v", parsed.Rows[i].Line, err)
		}
		must(t, CheckDoubts(parsed.Rows[i].Effect, true))
	}
}
