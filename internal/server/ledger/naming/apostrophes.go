package naming

import (
	"slices"
	"strings"
)

const acuteMark = "\u0301"

// OtherSpellings returns what Normalize would have made of a subject with the other sign.
func OtherSpellings(subject string) (others []string) {
	if !strings.Contains(subject, "'") && !strings.Contains(subject, acuteMark) {
		return nil
	}
	name := subject
	if rest, ok := strings.CutPrefix(subject, acuteMark); ok {
		name = "'" + rest
	}
	// The sign has become a space and the mark, so a space before it is lost.
	plain := []string{strings.ReplaceAll(name, " "+acuteMark, "'"), strings.ReplaceAll(name, " "+acuteMark, " '")}
	for _, other := range append(plain, withAcuteSigns(plain[0])...) {
		if other != subject && !slices.Contains(others, other) {
			others = append(others, other)
		}
	}
	return others
}

// mixedSigns is the most apostrophes in a name for which every mix of the two signs is tried.
const mixedSigns = 4

// withAcuteSigns returns what Normalize makes of a name with ´ for all of its apostrophes, and for each choice of them.
func withAcuteSigns(name string) []string {
	all, pieces := []string{Normalize(strings.ReplaceAll(name, "'", "´"))}, strings.Split(name, "'")
	for choice := 1; len(pieces)-1 <= mixedSigns && choice < 1<<(len(pieces)-1)-1; choice++ {
		var mixed strings.Builder
		mixed.WriteString(pieces[0])
		for i, piece := range pieces[1:] {
			mixed.WriteString([]string{"'", "´"}[choice>>i&1] + piece)
		}
		all = append(all, Normalize(mixed.String()))
	}
	return all
}
