package backup

import (
	"fmt"
	"os"
	"testing"

	"intentledger/internal/tools/localcluster"
)

func TestASalvageReadsHistoryFilesThatNoTablePointsTo(t *testing.T) {
	t.Parallel()
	old := newSite(t, onePartition)
	old.mustBook("early", 10)
	old.store("early")
	var bookings []booking
	for n := range 20 {
		bookings = append(bookings, old.mustBook(fmt.Sprint(n, "/trip"), 10))
	}
	old.store("19/trip")
	old.onAll((*localcluster.Node).Terminate)
	old.onAll(removeLogs)
	for _, table := range filesWith(t, old.Nodes[0], "state/*.sst", []byte("/trip")) {
		must(t, os.Remove(table))
		must(t, os.Remove(table+".parity"))
	}
	dir, done := salvage(t, old.folders()...)
	done.want(0, "Salvaged 21 tasks, and closed 0", "The keys and settings may lack their last changes")
	restore(t, dir, oneNode, "--replicas", "1").wantBookings(bookings)
}

func TestASalvageKnowsWhatAStandbyOrAHeldClusterLacked(t *testing.T) {
	t.Parallel()
	first := newSite(t, oneNode)
	booked := first.mustBook("trip", 10)
	salvageOf := func(s *site, says string) (dir string) {
		t.Helper()
		s.onAll((*localcluster.Node).Terminate)
		dir, done := salvage(t, s.folders()...)
		done.want(0, says)
		s.onAll((*localcluster.Node).Start)
		must(t, s.WaitServing(t.Context()))
		return dir
	}
	dir := salvageOf(standbyOf(first, oneNode, "--replicas", "1"), "may lack tasks of any age: it is of a standby")
	newSite(t, localcluster.Options{Nodes: 1, Empty: true}).start("restore", "--from", dir, "--replicas", "1").want(0, "for its whole books")

	second := caughtUpStandby(first)
	missed := first.mustBook("missed", 10)
	wantTime := func(s *site) (dir string) {
		t.Helper()
		s.coldCopy() // So the folder's last write is later.
		dir = salvageOf(s, allSaved)
		if at := timeOf(t, dir); at.Before(booked.at) || at.After(missed.at) {
			t.Errorf("its time is %s; it has a booking of %s, and lacks one of %s", at, booked.at, missed.at)
		}
		return dir
	}
	wantTime(second)
	second.start("standby promote", "--accept-data-loss").want(0)
	wantTime(restore(t, wantTime(second), oneNode, "--replicas", "1"))

	second.standby("promote", first, "--accept-data-loss").want(0)
	salvageOf(first, "may lack tasks of any age: the ledger had moved on")
}
