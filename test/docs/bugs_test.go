package docs

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	statusLine      = regexp.MustCompile(`(?m)^Status: (.*)$`)
	expectedFailure = regexp.MustCompile(`(?m)^[A-Z]+\d+`)
	lastCell        = regexp.MustCompile(`(?m)[^|\n]*\|$`)
	bugID           = regexp.MustCompile(`\b[A-Z]+\d+\b`)
)

func TestTheKnownIssuesAreTheJournalsOpenBugs(t *testing.T) {
	_, issues, _ := strings.Cut(prose(t, "README.md"), "\n## Known issues\n")
	issues, _, _ = strings.Cut(issues, "\n## ")
	known := bugID.FindAllString(strings.Join(lastCell.FindAllString(issues, -1), " "), -1)

	statuses := map[string]string{}
	for _, page := range glob("journal/bugs/[A-Z]*.md", "journal/bugs/open/*.md") {
		id, _, _ := strings.Cut(path.Base(page), "-")
		if inOpen := path.Dir(page) == "journal/bugs/open"; inOpen != slices.Contains(known, id) {
			t.Errorf("%s is misplaced: journal/bugs/open is for the known issues, and only those", page)
		}
		match := statusLine.FindStringSubmatch(prose(t, page))
		if match == nil {
			t.Errorf("%s has no status", page)
		} else if statuses[id] = match[1]; strings.HasPrefix(match[1], "open") && !slices.Contains(known, id) {
			t.Errorf("%s is open, and not among the known issues", page)
		}
	}
	if len(statuses) == 0 {
		t.Error("no bug was found")
	}
	for _, id := range known {
		if status := statuses[id]; status == "" || status == "fixed." {
			t.Errorf("%s is a known issue, but its status in journal/bugs is %q", id, status)
		}
	}
	for _, id := range expectedFailure.FindAllString(prose(t, "test/known/expected-failures.txt"), -1) {
		if !slices.Contains(known, id) {
			t.Errorf("%s has an expected failure, and is not among the known issues", id)
		}
	}
}
