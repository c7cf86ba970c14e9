//go:build chart

package deploy

import (
	"slices"
	"strconv"
	"testing"
)

// A spread is a topology spread constraint over zones.
type spread struct {
	MaxSkew    int    `yaml:"maxSkew"`
	MinDomains int    `yaml:"minDomains"`
	Otherwise  string `yaml:"whenUnsatisfiable"`
}

// admits applies Kubernetes' documented rule to one more pod in the first zone, given the pods in each.
func admits(constraints []spread, zones []int) bool {
	return !slices.ContainsFunc(constraints, func(c spread) bool {
		fewest := slices.Min(zones)
		if len(zones) < c.MinDomains {
			fewest = 0
		}
		return c.Otherwise == "DoNotSchedule" && zones[0]+1-fewest > c.MaxSkew
	})
}

func TestAPodCanReturnToItsZoneButNoZoneGetsMoreThanAThird(t *testing.T) {
	for _, c := range []struct {
		what  string
		nodes int
		zones []int
		want  bool
	}{
		{"a zone has lost its pods", 6, []int{1, 2, 0}, true},
		{"a zone has lost its machines", 6, []int{1, 2}, true},
		{"a fourth zone has only a tainted machine", 6, []int{1, 2, 2, 0}, true},
		{"the zone of the odd pod is lost", 5, []int{1, 2, 0}, true},
		{"a second of three", 3, []int{1, 1, 0}, false},
		{"a third of five", 5, []int{2, 2}, false},
		{"a third of six, which could not return", 6, []int{2, 2, 1}, false},
	} {
		set := render(t, "--set=nodes="+strconv.Itoa(c.nodes))["StatefulSet"]
		if got := admits(set.Spec.Template.Spec.Spread, c.zones); got != c.want {
			t.Errorf("%s: admitted is %v", c.what, got)
		}
	}
}
