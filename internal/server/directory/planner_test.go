package directory

import (
	"fmt"
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func member(i, racks int) *v1.Member {
	return &v1.Member{Name: fmt.Sprintf("n%04d", i), Rack: fmt.Sprint("r", i%racks), PeerAddr: fmt.Sprint(i)}
}

func create(nodes, racks, replicas int) *wire.Directory {
	var members []*v1.Member
	for i := range nodes {
		members = append(members, member(i, racks))
	}
	return Create("c", members, 0, replicas)
}

// converge carries out plans until there are none, and returns how many replicas moved.
func converge(t *testing.T, d *wire.Directory) (moved int) {
	t.Helper()
	for round := 0; ; round++ {
		targets := Plan(d, nil)
		if len(targets) == 0 {
			return moved
		}
		if round > 500 {
			t.Fatal("the planner does not come to rest")
		}
		before := d.CloneVT()
		moved += carryOut(d, targets)
		d.Version++
		if !Patch(before, Diff(before, d)).EqualVT(d) {
			t.Fatal("a delta does not lead to the new version")
		}
	}
}

func wantInOrder(t *testing.T, d *wire.Directory, maxPeers int) {
	t.Helper()
	if warnings := NewMap(d).Warnings(); len(warnings) > 0 {
		t.Error(warnings)
	}
	p := newPlanner(d)
	leads := map[uint64]int{}
	for _, target := range p.targets[1:] {
		leads[target[0]]++
	}
	var loads, led []int
	for _, m := range d.Members {
		if !usable(m) {
			if p.load[m.Id] > 0 {
				t.Errorf("%s keeps %d replicas", m.Name, p.load[m.Id])
			}
			continue
		}
		loads, led = append(loads, p.load[m.Id]), append(led, leads[m.Id])
		if peers := len(p.peers[m.Id]) - 1; peers > maxPeers {
			t.Errorf("%s has %d peers, want at most %d", m.Name, peers, maxPeers)
		}
	}
	if slices.Max(loads)-slices.Min(loads) > 2 || slices.Max(led)-slices.Min(led) > 1 {
		t.Errorf("nodes hold %d to %d replicas and lead %d to %d", slices.Min(loads), slices.Max(loads), slices.Min(led), slices.Max(led))
	}
}

func TestANewClusterNeedsNoMoves(t *testing.T) {
	for _, c := range []struct{ nodes, racks, replicas, peers int }{
		{3, 3, 3, 2}, {5, 5, 5, 4}, {6, 3, 3, 2}, {10, 8, 3, 3}, {11, 8, 3, 4}, {12, 3, 3, 2}, {30, 5, 5, 4}, {30, 8, 3, 2},
		{300, 8, 3, 2}, {1000, 8, 3, 3},
	} {
		d := create(c.nodes, c.racks, c.replicas)
		if moved := converge(t, d); moved > 0 {
			t.Errorf("%+v: %d moves", c, moved)
		}
		wantInOrder(t, d, c.peers)
	}
}

func TestALostRackIsRebuiltWithFewMoves(t *testing.T) {
	d := create(300, 8, 3)
	held := 0
	for _, m := range d.Members {
		if m.Lost = m.Rack == "r3"; m.Lost {
			held += newPlanner(d).load[m.Id]
		}
	}
	if moved := converge(t, d); moved > held*11/10 {
		t.Errorf("%d moves for %d lost replicas", moved, held)
	}
	wantInOrder(t, d, 14)
}

func TestALostRacksMovesStartAFewAtATime(t *testing.T) {
	d := create(300, 8, 3)
	for _, m := range d.Members {
		m.Lost = m.Rack == "r3"
	}
	if started := len(Plan(d, nil)); started == 0 || started > leastStarts {
		t.Errorf("one round starts %d moves", started)
	}
}

func TestARackThatReturnsTakesBackOnlyItsShare(t *testing.T) {
	d := create(300, 8, 3)
	var moved []int
	for _, lost := range []bool{true, false} {
		for _, m := range d.Members {
			m.Lost = lost && m.Rack == "r1"
		}
		moved = append(moved, converge(t, d))
	}
	if moved[1] > moved[0] {
		t.Errorf("%d replicas left the rack, and %d moved when it returned", moved[0], moved[1])
	}
	wantInOrder(t, d, 16)
}

func TestFoundersThatReturnHaveTheirFirstPeersAgain(t *testing.T) {
	for _, c := range []struct{ nodes, racks int }{{30, 10}, {30, 8}, {300, 8}} {
		d := create(c.nodes, c.racks, 3)
		d.Founders = make([]uint64, c.nodes)
		for _, lost := range []bool{true, false} {
			for _, m := range d.Members {
				m.Lost = lost && m.Rack == "r1"
			}
			converge(t, d)
		}
		wantInOrder(t, d, 4) // The directory's own group does not move back.
	}
}

func TestThreeNodesGrowToThirtyWithALeaderOnEach(t *testing.T) {
	for _, c := range []struct{ racks, atOnce int }{{3, 1}, {3, 27}, {10, 3}, {30, 27}} {
		d := Create("c", []*v1.Member{member(0, c.racks), member(1, c.racks), member(2, c.racks)}, 30, 3)
		for i := 3; i < 30; i++ {
			if join(d, member(i, c.racks)); (i-2)%c.atOnce == 0 {
				converge(t, d)
			}
		}
		wantInOrder(t, d, 8)
	}
}

func TestGrowingAndShrinking(t *testing.T) {
	d := create(3, 3, 3)
	for i := 3; i < 12; i++ {
		join(d, member(i, 3))
		converge(t, d)
	}
	wantInOrder(t, d, 8)
	for _, m := range d.Members[:9] {
		if remove(d, &v1.RemoveRequest{Node: m.Name}) == nil {
			t.Fatalf("%s was removed with its replicas", m.Name)
		}
		if refused := drain(d, &v1.DrainRequest{Node: m.Name}); refused != nil {
			t.Fatal(refused)
		}
		converge(t, d)
		if refused := remove(d, &v1.RemoveRequest{Node: m.Name}); refused != nil {
			t.Fatal(refused)
		}
	}
	wantInOrder(t, d, 8)
	if drain(d, &v1.DrainRequest{Node: d.Members[9].Name}) == nil {
		t.Fatal("one of the last three nodes may be drained")
	}
}

func TestANewRackEndsCrowding(t *testing.T) {
	d := create(4, 2, 3)
	if converge(t, d); len(NewMap(d).Warnings()) != 1 {
		t.Fatal("no warning with two racks")
	}
	for i := 4; i < 6; i++ {
		m := member(i, 1)
		m.Rack = "new"
		join(d, m)
	}
	converge(t, d)
	wantInOrder(t, d, 5)
}

func wantOneInEachRack(t *testing.T, d *wire.Directory) {
	t.Helper()
	for group, p := range d.Placements {
		if most := crowding(d, p.Target, sameSite+sameRack); most > 1 {
			t.Errorf("%s has %d replicas in one rack", GroupName(uint32(group)), most)
		}
	}
}

func TestFiveReplicasKeepToFiveRacks(t *testing.T) {
	for name, change := range map[string]func(*wire.Directory){
		"a node joins each rack": func(d *wire.Directory) {
			for i := 10; i < 15; i++ {
				join(d, member(i, 5))
				converge(t, d)
			}
		},
		"a drain is undone": func(d *wire.Directory) {
			d.Members[0].Draining = true
			converge(t, d)
			wantOneInEachRack(t, d)
			d.Members[0].Draining = false
		},
		"a lost rack returns": func(d *wire.Directory) {
			d.Members[0].Lost, d.Members[5].Lost = true, true
			converge(t, d)
			if len(NewMap(d).Warnings()) != 1 {
				t.Error("no warning while four racks hold five replicas")
			}
			d.Members[0].Lost, d.Members[5].Lost = false, false
		},
	} {
		d := create(10, 5, 5)
		change(d)
		converge(t, d)
		t.Run(name, func(t *testing.T) {
			wantOneInEachRack(t, d)
			wantInOrder(t, d, 14)
		})
	}
}

func TestFiveReplicasOnFewerRacksComeToRest(t *testing.T) {
	for racks := 3; racks <= 4; racks++ {
		d := create(2*racks, racks, 5)
		for i := 2 * racks; i < 4*racks; i++ {
			join(d, member(i, racks))
			converge(t, d)
		}
		wantInOrder(t, d, 4*racks)
	}
}

// BenchmarkPlan reports the longest round, for which the directory's leader does nothing else.
func BenchmarkPlan(b *testing.B) {
	for _, nodes := range []int{300, 1000} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			longest := map[bool]time.Duration{}
			for b.Loop() {
				d := create(nodes, 8, 3)
				for _, lost := range []bool{true, false} {
					for _, m := range d.Members {
						m.Lost = lost && m.Rack == "r1"
					}
					for more := true; more; {
						began := time.Now()
						targets := Plan(d, nil)
						longest[lost], more = max(longest[lost], time.Since(began)), len(targets) > 0
						carryOut(d, targets)
					}
				}
			}
			b.ReportMetric(1000*longest[true].Seconds(), "ms-lost")
			b.ReportMetric(1000*longest[false].Seconds(), "ms-back")
		})
	}
}

func carryOut(d *wire.Directory, targets []*wire.Target) (moved int) {
	for _, target := range targets {
		p := d.Placements[target.Group]
		if retarget(p, target.Members); p.Moving() {
			moved++
		}
		settle(p, p.Plan)
	}
	return moved
}

// Its group may take it for a newcomer, and would wait for it for ever.
func TestARemovedMemberThatIsListedAgainIsReplacedAtOnce(t *testing.T) {
	d := create(4, 4, 3)
	p := d.Placements[1]
	removed := p.Target[0]
	relist(d, &wire.Relist{Group: 1, Seen: p, Plan: p.Plan, Voters: p.Target})
	d.Members[removed-1].Removed = true
	if !slices.ContainsFunc(Plan(d, nil), func(t *wire.Target) bool { return t.Group == 1 && !slices.Contains(t.Members, removed) }) {
		t.Error("the group must first settle on the removed member")
	}
}

func TestAGroupIsRepairedThoughMostOfItsMembersWereLostAndThenRemoved(t *testing.T) {
	d := create(6, 3, 3)
	removed := slices.Clone(d.Placements[1].Target[1:])
	for _, id := range removed {
		d.Members[id-1].Lost, d.Members[id-1].Removed = true, true
	}
	converge(t, d)
	if target := d.Placements[1].Target; slices.ContainsFunc(target, func(id uint64) bool { return slices.Contains(removed, id) }) {
		t.Errorf("the group stays on %v, of which %v are removed", target, removed)
	}
}

// A release up to 0.4.0 lists such a member, and leaves it removed.
func TestARemovedSoleHolderThatIsAlreadyListedIsTakenBack(t *testing.T) {
	for replicas, takenBack := range map[int]bool{1: true, 3: false} {
		d := create(3, 3, replicas)
		m := d.Members[d.Placements[1].Target[0]-1]
		m.Removed = true
		if readmit(d); m.Removed == takenBack || m.Draining != takenBack {
			t.Errorf("with %d replicas the member is %v", replicas, m)
		}
	}
}
