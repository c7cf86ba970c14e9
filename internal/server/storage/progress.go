package storage

import "sync/atomic"

// Progress counts the bytes of a job. Any goroutine may read it.
type Progress struct{ done, total atomic.Int64 }

func (p *Progress) begin(total int64) {
	p.done.Store(0)
	p.total.Store(total)
}

func (p *Progress) advance(bytes int64) { p.done.Add(bytes) }

// Bytes returns how many are done, and how many there are. The total is an estimate, so done stops just short of it.
func (p *Progress) Bytes() (done, total int64) {
	total = p.total.Load()
	return min(p.done.Load(), total-total/100), total
}
