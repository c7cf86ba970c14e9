package backup

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestASearchJustAfterARestoreFindsEveryClaim(t *testing.T) {
	t.Parallel()
	old, dir, tasks := newSite(t, oneNode), t.TempDir(), names("trip", 300)
	old.bookEach(tasks, "zurich", 1)
	old.backUp(dir)
	fresh, found := restore(t, dir, oneNode, "--partitions", "3", "--replicas", "1"), 0
	for request, more := (&v1.SearchClaimsRequest{Text: "zurich"}), true; more; {
		page := read(t, fresh.api.Review.SearchClaims, request)
		found, request.Cursor, more = found+len(page.Claims), page.NextCursor, page.NextCursor != ""
	}
	if found != len(tasks) {
		t.Errorf("it finds %d of %d", found, len(tasks))
	}
}
