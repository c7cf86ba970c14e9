package buffers

import "testing"

func TestABufferFitsItsSizeWhateverWasFreed(t *testing.T) {
	for _, size := range []int{1, 1024, 1025, 2047, 2048, 2049, 3000, 4096, 70_000, 1 << 20, 1<<24 + 1} {
		Free(nil)
		Free(make([]byte, size))
		if b := New(size); len(b) > 0 || cap(b) < size || cap(b) > max(size+size/4, 1024) {
			t.Errorf("for %d bytes, got a length of %d and room for %d", size, len(b), cap(b))
		}
	}
}
