package backup

import (
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

// sentByTime is how many bytes the only node has read for backups from its history files.
func (s *site) sentByTime() uint64 {
	jobs := read(s.t, s.api.Admin.Status, &v1.StatusRequest{}).Nodes[0].Jobs
	return jobs[slices.IndexFunc(jobs, func(j *v1.JobStatus) bool { return j.Name == "backup" })].Done
}

func TestANodeWhoseLogIsGoneStillReadsOnlyWhatIsNew(t *testing.T) {
	t.Parallel()
	o := onePartition
	o.ExtraArgs = []string{"--erase-within", "4s"}
	old, dir, early, late := newSite(t, o), t.TempDir(), names("early", 100), names("late", 10)
	old.bookEach(early, "hotel", 10_000)
	old.store("early-99")
	old.mustBook("last", 10)
	old.backUp(dir)

	old.bookEach(slices.Concat(late, early[1:5]), "car", 1000)
	old.shrink(early[0])
	until(t, "the erasure has emptied the log", func() bool { return old.logged("payloads are erased") })
	old.coldCopy() // For its restart, and so another leader's stamp.
	year := &v1.Retention{PeriodMs: 365 * 86_400_000}
	read(t, old.api.Review.SetRetention, &v1.SetRetentionRequest{Retention: year})
	old.backUp(dir)
	if sent := old.sentByTime(); sent < 14_000 || sent > 40_000 {
		t.Errorf("for 14 bookings of 1,000 bytes, the node has sent %d by time", sent)
	}

	restored := restore(t, dir, oneNode, "--replicas", "1")
	restored.wantSame(old, slices.Concat(early[1:], late))
	if read(t, restored.api.Review.DescribeTask, &v1.DescribeTaskRequest{Task: early[0]}).Closure.GetShrunkAtMs() == 0 {
		t.Error("the erased task is back")
	}
	if got := read(t, restored.api.Review.GetRetention, &v1.GetRetentionRequest{}).Retention; !got.EqualVT(year) {
		t.Errorf("the restored namespace has the retention %v", got)
	}
}
