//go:build linux

package main

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	sectorSize = 512
	blockSize  = 4096
	// A drive that lies writes its cache out once that is this old.
	lieFor = 3 * time.Second
)

// An image has the blocks that were written, by their number. A block never changes, so images can share it.
type image map[uint64]*[blockSize]byte

func (i image) clone() image { return maps.Clone(i) }

type drive struct {
	size uint64

	mu               sync.Mutex
	awake            *sync.Cond
	flushed, cached  image
	atBoot, snapshot image
	delay            time.Duration
	failsPercent     int
	hung, lies       bool
	flushedAt        time.Time
}

func newDrive(size uint64) *drive {
	d := &drive{size: size, flushed: image{}, cached: image{}}
	d.awake = sync.NewCond(&d.mu)
	return d
}

func (d *drive) lockAwake() {
	d.mu.Lock()
	for d.hung {
		d.awake.Wait()
	}
}

func (d *drive) fails() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return rand.IntN(100) < d.failsPercent
}

var blank [blockSize]byte

func newest(number uint64, images ...image) *[blockSize]byte {
	for _, i := range images {
		if block := i[number]; block != nil {
			return block
		}
	}
	return &blank
}

func (d *drive) read(into []byte, offset uint64) {
	d.lockAwake()
	defer d.mu.Unlock()
	for len(into) > 0 {
		n := copy(into, newest(offset/blockSize, d.cached, d.flushed)[offset%blockSize:])
		into, offset = into[n:], offset+uint64(n)
	}
}

func (d *drive) write(data []byte, offset uint64) {
	d.lockAwake()
	defer d.mu.Unlock()
	for len(data) > 0 {
		block := *newest(offset/blockSize, d.cached, d.flushed)
		n := copy(block[offset%blockSize:], data)
		d.cached[offset/blockSize] = &block
		data, offset = data[n:], offset+uint64(n)
	}
}

func (d *drive) flush() {
	d.mu.Lock()
	delay := d.delay
	d.mu.Unlock()
	time.Sleep(delay)
	d.lockAwake()
	defer d.mu.Unlock()
	if d.lies && time.Since(d.flushedAt) < lieFor {
		return
	}
	maps.Copy(d.flushed, d.cached)
	d.cached, d.flushedAt = image{}, time.Now()
}

// cut keeps none of the cache, or a random part of its sectors. A drive that lies keeps none, so that its file system is sound.
func (d *drive) cut() (lostSectors int) {
	d.hung, d.atBoot = true, d.flushed.clone()
	kept := []float64{0, 0, 0.5, 0.9}[rand.IntN(4)]
	for number, cached := range d.cached {
		block := *newest(number, d.flushed)
		for at := 0; at < blockSize; at += sectorSize {
			old, written := (*[sectorSize]byte)(block[at:]), (*[sectorSize]byte)(cached[at:])
			if !d.lies && rand.Float64() < kept {
				*old = *written
			} else if *old != *written {
				lostSectors++
			}
		}
		d.atBoot[number] = &block
	}
	return lostSectors
}
