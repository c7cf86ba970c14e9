package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// BenchmarkRepair stores b.N values of about 3 KB. It then damages the largest table and the largest
// blob file in several ways, and times each opening. -benchtime 1000000x makes 3 GB.
func BenchmarkRepair(b *testing.B) {
	if b.N < 10_000 {
		return
	}
	dir := filepath.Join(b.TempDir(), "data")
	d, noise := benchDisk(b, dir), make([]byte, 3000)
	for n := 0; n < b.N; n += 125 {
		g := d.State.Group(uint32(n / 125 % benchGroups))
		batch := g.NewBatch()
		for i := n; i < n+125; i++ {
			batch.Put(benchKey(nil, i, 'h'), noise)
			batch.Put(benchKey(nil, rand.IntN(1<<40), 'c'), noise[:6])
		}
		check(b, g.Write(batch, Mark{}))
	}
	check(b, d.Close())
	for _, suffix := range []string{blobSuffix, tableSuffix} {
		for _, fault := range []string{"sector", "sector-and-parity", "missing"} {
			path, size := largest(b, filepath.Join(dir, stateDir, "*"+suffix))
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			check(b, err)
			_, err = file.WriteAt(noise, size/2)
			check(b, errors.Join(err, file.Close(), os.WriteFile(path+suspectSuffix, nil, 0o600)))
			switch fault {
			case "sector-and-parity":
				check(b, os.Remove(path+paritySuffix))
			case "missing":
				check(b, os.Remove(path))
			}
			began := time.Now()
			d = benchDisk(b, dir)
			b.ReportMetric(time.Since(began).Seconds(), fmt.Sprint(suffix[1:], "-", fault, "-s"))
			check(b, errors.Join(d.DeleteKept(), d.Close()))
		}
	}
}

func largest(b *testing.B, pattern string) (path string, size int64) {
	paths, err := filepath.Glob(pattern)
	check(b, err)
	for _, other := range paths {
		info, err := os.Stat(other)
		check(b, err)
		if info.Size() > size {
			path, size = other, info.Size()
		}
	}
	return path, size
}
