package backup

import (
	"context"
	"errors"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/facts"
	"intentledger/internal/tools/apiclient"
)

// errNeedsScan means that a partition's log no longer reaches back to what has been copied, or cannot
// prove that it continues that history.
var errNeedsScan = errors.New("the log does not show that it extends the backup")

// A partition that is this far behind may answer with a full page. One that keeps up gets only what was written meanwhile.
const behindAfter = time.Second

// readLog reads a partition's log from p up to the present. It moves p past each page, and then
// gives take the page's changes.
func (c *cluster) readLog(ctx context.Context, p *Partition, take func([]change) error) error {
	if p.Index == 0 {
		return errNeedsScan
	}
	for {
		after := p.position()
		var asked time.Time
		var line pageLine
		if time.Since(p.currentAt) > behindAfter {
			line = c.pages
		}
		page, err := callInLine(ctx, c, line, p.ID, func(ctx context.Context, client *apiclient.Client) (*v1.ReadLogResponse, error) {
			asked = time.Now()
			return client.Backup.ReadLog(ctx, &v1.ReadLogRequest{Cluster: c.id, Partition: p.ID, After: after, ForStandby: c.forStandby})
		})
		if err != nil {
			return err
		}
		took := time.Since(asked)
		if page.Compacted || !page.SamePast && !p.ledBy(page.Stamp) {
			return errNeedsScan
		}
		var changes []change
		for _, entry := range page.Entries {
			decoded, err := decode(entry)
			if err != nil {
				return err
			}
			for _, one := range decoded {
				p.level = max(p.level, facts.LevelOf(entry))
				changes = append(changes, hashed(one))
				c.Progress.Bytes.Add(int64(len(one.Facts)))
			}
		}
		p.moveTo(page.Last, page.Stamp)
		if page.Current {
			p.currentAt = asked
			if page.UnixMs != 0 { // This machine's clock may be wrong, and nothing outvotes it.
				asked = time.UnixMilli(page.UnixMs).Add(-took)
			}
			p.Time, p.Served, p.floors, p.sealedFor, p.held = stamp(asked), page.Served, page.Floors, page.SealedFor, page.Held
		}
		if err := take(changes); err != nil || page.Current {
			return err
		}
		if page.WritesPerS > 0 { // The log must be read faster than it grows, so it takes a fixed half of the time.
			if err := sleep(ctx, min(took, longestRest)); err != nil {
				return err
			}
		}
	}
}

// timeWith is the cluster's time before which a copy has the partition's writes, and a catalog's too.
func (p *Partition) timeWith(catalog catalogCopy) time.Time {
	return stamp(p.Time.Add(-max(p.currentAt.Sub(catalog.time), 0)))
}

func (p *Partition) position() *v1.LogPosition {
	return &v1.LogPosition{Index: p.Index, Term: p.Term, Checksum: uint64(p.Checksum), Stamp: uint64(p.Stamp)}
}

func (p *Partition) moveTo(position *v1.LogPosition, leader uint64) {
	p.Index, p.Term, p.Checksum = position.GetIndex(), position.GetTerm(), number(position.GetChecksum())
	p.Stamp, p.leader = number(position.GetStamp()), &leader
}

func (p *Partition) ledBy(stamp uint64) bool { return p.leader != nil && *p.leader == stamp }

// A logBuffer gathers changes, which a log has in the order of time, into sorted files.
type logBuffer struct {
	changes []change
	bytes   int
	files   []File // No manifest lists them yet.
}

// changeBytes is about what a change costs in memory, besides its facts.
const changeBytes = 128

func (b *logBuffer) add(changes []change) {
	b.changes = append(b.changes, changes...)
	for _, c := range changes {
		b.bytes += changeBytes + len(c.Facts)
	}
}

// spill moves the changes, which are all to tasks in the range, to a file.
func (b *logBuffer) spill(f *Folder, tasks Range) error {
	files, err := f.writeSorted(b.changes, tasks)
	*b = logBuffer{files: append(b.files, files...)}
	return err
}
