package backup

import (
	"sync"
	"sync/atomic"
)

// Progress counts the work of a backup, a check or a restore. It may be read at any time.
type Progress struct {
	Bytes      atomic.Int64 // Of histories.
	Tasks      atomic.Int64 // Only a check and a restore count them.
	Partitions atomic.Int64 // Only a backup counts them: those that it has brought up to date.
	Rows       atomic.Int64 // Of an import.
	Checked    atomic.Bool  // A backup has checked its folder, and found no damage.
	// Trouble is why a request last had to be repeated, until whoever shows it takes it.
	Trouble atomic.Pointer[error]

	mu    sync.Mutex
	left  map[uint32]int64 // By partition, of those that have said.
	first int64            // The sum of what each said first.
}

// count notes a change that a reader of whole histories has returned.
func (p *Progress) count(c change) {
	p.Bytes.Add(int64(len(c.Facts)))
	if c.Offset == 0 {
		p.Tasks.Add(1)
	}
}

func (p *Progress) noteLeft(partition uint32, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.left == nil {
		p.left = map[uint32]int64{}
	}
	if _, begun := p.left[partition]; !begun {
		p.first += bytes
	}
	p.left[partition] = bytes
}

// Left estimates the bytes that a backup of so many partitions has yet to copy. It is 0 if no node has said.
func (p *Progress) Left(partitions int) (bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, left := range p.left {
		bytes += left
	}
	waiting := partitions - max(len(p.left), int(p.Partitions.Load()))
	return bytes + p.first*int64(waiting)/int64(max(len(p.left), 1))
}
