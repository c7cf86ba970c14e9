package directory

import (
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// MaxMembers counts removed members too, whose ids are never used again.
const MaxMembers = 10_000

// CheckNewcomer says why a node that is not a member cannot become one.
func CheckNewcomer(d *wire.Directory, node *v1.Member) error {
	for _, m := range d.Members {
		if !m.Removed && (m.Name == node.Name || m.PeerAddr == node.PeerAddr) {
			return fmt.Errorf("cluster %s has a member named %q at peer address %s; give this node another name and address, "+
				"or remove that member first", d.Cluster, m.Name, m.PeerAddr)
		}
	}
	if len(d.Members) >= MaxMembers {
		return fmt.Errorf("cluster %s has had its limit of %d members", d.Cluster, MaxMembers)
	}
	return nil
}

// Predecessor is the id of the last member that had a name, or 0.
func Predecessor(d *wire.Directory, name string) uint64 {
	for _, m := range slices.Backward(d.Members) {
		if m.Name == name {
			return m.Id
		}
	}
	return 0
}

// join needs no answer: the node finds itself in the directory, or finds out why not. It
// gives its Predecessor as its id, so that a late copy cannot bring a removed member back.
func join(d *wire.Directory, node *v1.Member) {
	if CheckNewcomer(d, node) == nil && node.Id == Predecessor(d, node.Name) {
		d.Members = append(d.Members, &v1.Member{
			Id: uint64(len(d.Members)) + 1, Name: node.Name, Site: node.Site, Rack: node.Rack, Addr: node.Addr, PeerAddr: node.PeerAddr,
		})
	}
}

func noSuchMember(name string) *v1.Result {
	return wire.Errorf(connect.CodeNotFound, "node: the cluster has no member named %q", name)
}

func drain(d *wire.Directory, request *v1.DrainRequest) *v1.Result {
	member := named(d, request.Node)
	if member == nil {
		return noSuchMember(request.Node)
	}
	others := 0
	for _, m := range d.Members {
		if m != member && usable(m) {
			others++
		}
	}
	if need := len(d.Placements[Group].Target); !request.Undo && !member.Draining && others < need {
		return wire.Errorf(connect.CodeFailedPrecondition,
			"%d replicas need as many nodes, and without %q only %d could hold one; add a node first", need, member.Name, others)
	}
	member.Draining = !request.Undo
	return nil
}

func remove(d *wire.Directory, request *v1.RemoveRequest) *v1.Result {
	member := named(d, request.Node)
	if member == nil {
		if slices.ContainsFunc(d.Members, func(m *v1.Member) bool { return m.Name == request.Node }) {
			return nil // a repeat
		}
		return noSuchMember(request.Node)
	}
	held := 0
	for _, p := range d.Placements {
		if slices.Contains(p.Holders(), member.Id) {
			held++
		}
	}
	if held > 0 {
		return wire.Errorf(connect.CodeFailedPrecondition, "%q still holds %d replicas; drain it first", member.Name, held)
	}
	member.Removed = true
	return nil
}

func retarget(p *wire.Placement, target []uint64) {
	if i := slices.IndexFunc(target, func(id uint64) bool { return !slices.Contains(p.Target, id) }); i >= 0 {
		p.Plan, p.Joining = p.Plan+1, target[i]
		p.Leaving = slices.DeleteFunc(slices.Clone(p.Holders()), func(id uint64) bool { return slices.Contains(target, id) })
	}
	p.Target = target
}

func settle(p *wire.Placement, plan uint64) {
	if p.Plan == plan {
		p.Settled, p.Leaving, p.Joining = plan, nil, 0
	}
}
