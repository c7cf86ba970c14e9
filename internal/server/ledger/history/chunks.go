package history

import "slices"

// An Owner tells one history from the others that share a Chunks.
type Owner uint64

// Chunks keeps what has been read from the store, so that nearby facts cost one read. All that a call
// reads stays until Release. The zero value is empty.
type Chunks struct {
	// Reads counts the store's during the current call. The caller adds those of its other records.
	Reads int
	// ReadBytes is the size of the chunks among them.
	ReadBytes int

	fetched      []Block // In order.
	fetchedBy    Owner
	fetchedBytes int

	// The last that were read, newest first, outlast their call. The chores and findings of a wide task
	// come in about the order of their grants, so each call would otherwise read what the last one did.
	kept [4]struct {
		owner Owner
		Block
	}
}

const maxFetchedBytes = 8 << 20

// At returns the chunk that holds an offset. read must return the store's last chunk that starts no later.
func (c *Chunks) At(owner Owner, at Offset, read func() Block) Block {
	if owner != c.fetchedBy || c.fetchedBytes > maxFetchedBytes {
		c.fetched, c.fetchedBy, c.fetchedBytes = nil, owner, 0
	}
	i, ok := search(c.fetched, at)
	if !ok {
		b := c.keptOrRead(owner, at, read)
		c.fetched = slices.Insert(c.fetched, i, b)
		c.fetchedBytes += len(b.Data)
	}
	return c.fetched[i]
}

// Has reports whether At would read nothing.
func (c *Chunks) Has(owner Owner, at Offset) bool {
	for _, chunk := range c.kept {
		if chunk.owner == owner && chunk.holds(at) {
			return true
		}
	}
	_, fetched := search(c.fetched, at)
	return fetched && owner == c.fetchedBy && c.fetchedBytes <= maxFetchedBytes
}

func (c *Chunks) keptOrRead(owner Owner, at Offset, read func() Block) Block {
	for _, chunk := range c.kept {
		if chunk.owner == owner && chunk.holds(at) {
			return chunk.Block
		}
	}
	c.Reads++
	b := read()
	c.ReadBytes += len(b.Data)
	if !b.holds(at) {
		panic(Corrupt("no chunk holds offset %d", at))
	}
	copy(c.kept[1:], c.kept[:])
	c.kept[0].owner, c.kept[0].Block = owner, b
	return b
}

// FetchedBytes is the size of the chunks that the current call holds.
func (c *Chunks) FetchedBytes() int { return c.fetchedBytes }

// HasRead reports whether the current call has reached a limit on its reads. 0 is none.
func (c *Chunks) HasRead(limit int) bool { return limit > 0 && c.Reads >= limit }

// Release ends a call.
func (c *Chunks) Release() { c.fetched, c.fetchedBytes, c.Reads, c.ReadBytes = nil, 0, 0, 0 }
