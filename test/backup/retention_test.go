package backup

import (
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
)

func (s *site) keeps(task string) bool {
	return read(s.t, s.api.Review.DescribeTask, &v1.DescribeTaskRequest{Task: task}).Closure.GetShrunkAtMs() == 0
}

// A restore writes tasks in the order of their hashes.
func TestOldTasksAmongYoungOnesArePreviewedAndErasedAfterARestore(t *testing.T) {
	t.Parallel()
	const period = 30 * time.Second
	first, dir := newSite(t, onePartition), t.TempDir()
	old, young := names("old", 200), names("young", 200)
	first.bookEach(old, "stay", 1000)
	time.Sleep(period + period/10)
	first.bookEach(young, "stay", 1000)
	first.backUp(dir)

	restored := restore(t, dir, oneNode, "--replicas", "1", "--partitions", "1")
	restored.start("retention set", period.String(), "--yes").want(0, "200 tasks would be closed")
	restored.releaseHold()
	until(t, "the old tasks are erased", func() bool { return !slices.ContainsFunc(old, restored.keeps) })
	if slices.ContainsFunc(young, func(task string) bool { return !restored.keeps(task) }) {
		t.Error("they went only with the young ones")
	}
}

func TestAFeedsPeriodReachesTheEventsFromBeforeASwitch(t *testing.T) {
	t.Parallel()
	const keep = 30 * time.Second
	first := newSite(t, oneNode)
	must(t, first.ledger.SetProvider(t.Context(), client.Provider{Name: "inn"}))
	first.start("feed", "--keep", keep.String()).want(0)
	read(t, first.ledger.Feed, "now")
	second, began := standbyOf(first, oneNode, "--replicas", "1"), time.Now()
	first.spendAndErase("trip", 400)
	second.standby("switch", first, "--max-pause", "1m").want(0)

	second.start("feed", "--keep", "1h").want(0)
	time.Sleep(time.Until(began.Add(keep + 3*time.Second)))
	if paid := second.paidSince(began); paid != 400 {
		t.Fatalf("%d of 400 are left", paid)
	}
	second.start("feed", "--keep", "1s").want(0)
	until(t, "the entry is dropped", func() bool { return second.leftSince(began) == 0 })
}
