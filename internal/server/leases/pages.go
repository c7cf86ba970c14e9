package leases

// pages holds the leases of a Table. They are named by number, so the collector meets one object for each
// page, and finds no pointer in the wheel.
type pages struct {
	pages  []*[leasesPerPage]lease
	last   leaseID // the highest that was ever used
	unused []leaseID
}

// A leaseID of 0 means none.
type leaseID = uint32

const leasesPerPage = 128

// at returns nil for a number that was never used.
func (p *pages) at(id leaseID) *lease {
	if id == 0 || id > p.last {
		return nil
	}
	return &p.pages[(id-1)/leasesPerPage][(id-1)%leasesPerPage]
}

func (p *pages) add(granted lease) (id leaseID) {
	if n := len(p.unused) - 1; n >= 0 {
		id, p.unused = p.unused[n], p.unused[:n]
	} else {
		if p.last%leasesPerPage == 0 {
			p.pages = append(p.pages, new([leasesPerPage]lease))
		}
		p.last++
		id = p.last
	}
	*p.at(id) = granted
	return id
}

// free takes a lease that has ended, and is not in the wheel.
func (p *pages) free(id leaseID) { p.unused = append(p.unused, id) }
