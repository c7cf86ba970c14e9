package tasks

import "slices"

// buffers holds the bytes of packed tasks. They lie in pages, and a slot names its buffer by number. So a follower
// makes no garbage, and the collector meets one object for each page, where it would look up each task's.
//
// Nothing points into a buffer but the batch of a save under way: unpacking copies the bytes. So between saves
// a buffer may be moved, which keeps a few long-lived tasks from holding all the pages of a surge.
type buffers struct {
	classes [len(bufferSizes)]sizeClass
	lent    []buffer // freed, though a batch may point into them
}

var bufferSizes = [...]int{64, 256, 512, 768, 1 << 10, 1536, 2 << 10, 2560, 3 << 10, 3584, 4 << 10, 4608, 5 << 10, 6 << 10, 7 << 10, 8 << 10, 10 << 10, 12 << 10, mostPackedBytes}

const (
	// mostPackedBytes hold the longest names and a small history. Offsets within them fit 16 bits.
	mostPackedBytes = 18 << 10
	buffersPerPage  = 16
	// mostMovedBytes bound one call of shrink to about half a millisecond.
	mostMovedBytes = 1 << 20
)

type buffer struct {
	class  uint8
	number uint32
}

// A sizeClass has the buffers of one size.
type sizeClass struct {
	pages    [][]byte
	owners   []slotID // of each buffer, or 0
	unused   []uint32 // The last was freed last, and may still be in the processor's cache.
	mostUsed int      // at once, since the last shrink
}

// bytes returns the whole of a buffer.
func (b *buffers) bytes(at buffer) []byte {
	size := bufferSizes[at.class]
	return b.classes[at.class].pages[at.number/buffersPerPage][int(at.number%buffersPerPage)*size:][:size:size]
}

// take returns a buffer of at least a size, which may be up to mostPackedBytes.
func (b *buffers) take(size int, owner slotID) buffer {
	class, _ := slices.BinarySearch(bufferSizes[:], size)
	c := &b.classes[class]
	if len(c.unused) == 0 {
		c.addPage(bufferSizes[class])
	}
	last := len(c.unused) - 1
	number := c.unused[last]
	c.unused, c.owners[number] = c.unused[:last], owner
	c.mostUsed = max(c.mostUsed, c.used())
	return buffer{uint8(class), number}
}

func (c *sizeClass) used() int { return len(c.owners) - len(c.unused) }

func (c *sizeClass) addPage(size int) {
	c.pages = append(c.pages, make([]byte, buffersPerPage*size))
	for range buffersPerPage {
		c.unused = append(c.unused, uint32(len(c.owners)))
		c.owners = append(c.owners, 0)
	}
}

func (b *buffers) free(at buffer) {
	b.spoil(at)
	c := &b.classes[at.class]
	c.unused, c.owners[at.number] = append(c.unused, at.number), 0
}

// freeAfterSave is free for a buffer that a batch may point into.
func (b *buffers) freeAfterSave(at buffer) { b.lent = append(b.lent, at) }

// saved says that no batch is left.
func (b *buffers) saved() {
	for _, at := range b.lent {
		b.free(at)
	}
	b.lent = b.lent[:0]
}

// shrink gives up the last pages of each class of which over a quarter has been unused ever since the last call,
// or a sixteenth is unused now if it is urgent. It moves their tasks into earlier pages, and tells moved of each. No buffer may be lent.
func (b *buffers) shrink(urgent bool, moved func(owner slotID, to buffer)) {
	budget := mostMovedBytes
	for class := range b.classes {
		c := &b.classes[class]
		needed, sparePart := c.mostUsed, 4
		if urgent {
			needed, sparePart = c.used(), 16
		}
		if len(c.owners)-needed > len(c.owners)/sparePart+buffersPerPage {
			b.cut(uint8(class), c.keptBuffers(needed+needed/(2*sparePart), bufferSizes[class], &budget), moved)
		}
		c.mostUsed = c.used()
	}
}

// keptBuffers returns the end of a page: the first that leaves the wanted room, or a later one if the budget of moved bytes runs out.
func (c *sizeClass) keptBuffers(wanted, size int, budget *int) int {
	kept := len(c.owners)
	for kept-buffersPerPage >= wanted && *budget > 0 {
		kept -= buffersPerPage
		for _, owner := range c.owners[kept : kept+buffersPerPage] {
			if owner != 0 {
				*budget -= size
			}
		}
	}
	return kept
}

// cut leaves a class so many buffers, which must be enough for its tasks.
func (b *buffers) cut(class uint8, kept int, moved func(owner slotID, to buffer)) {
	c := &b.classes[class]
	c.unused = slices.DeleteFunc(c.unused, func(number uint32) bool { return int(number) >= kept })
	for number := kept; number < len(c.owners); number++ {
		if owner := c.owners[number]; owner != 0 {
			from, to := buffer{class, uint32(number)}, b.take(bufferSizes[class], owner)
			copy(b.bytes(to), b.bytes(from))
			b.spoil(from)
			moved(owner, to)
		}
	}
	c.owners = c.owners[:kept]
	c.pages = slices.Delete(c.pages, kept/buffersPerPage, len(c.pages))
}

// poison begins no fact, so whoever reads a freed buffer fails at once.
const poison = 0xdb

func (b *buffers) spoil(at buffer) {
	if poisons {
		spoiled := b.bytes(at)
		for i := range spoiled {
			spoiled[i] = poison
		}
	}
}
