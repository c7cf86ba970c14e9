package ledger

import (
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/taskstore"
)

// This file joins a task's facts to their bytes, which package history keeps.

// encoder writes to the scratch buffer, and must be ended by encoded.
func (e *Env) encoder() codec { return codec{Buf: e.scratch[:0]} }

// encoded returns what c wrote, which is valid until the next encoder.
func (e *Env) encoded(c codec) []byte {
	if cap(c.Buf) > cap(e.scratch) && cap(c.Buf) <= maxScratchBytes {
		e.scratch = c.Buf
	}
	return c.Buf
}

const maxScratchBytes = 64 << 10

// write appends a fact to the history, and sets its offset.
func (t *factLog) write(f *fact) {
	f.at = t.history.End()
	c := t.env.encoder()
	f.code(&c)
	t.extend(t.env.encoded(c), f.payload)
	t.env.written = writtenFact{t, f.at, t.history.Last(len(f.payload))}
}

// A writtenFact is the latest of the call under way. Its answer usually shows that payload, and need not decode the fact for it.
type writtenFact struct {
	log     *factLog
	at      offset
	payload []byte
}

// extend copies whole facts, given in two parts, to the end of the history.
func (t *factLog) extend(head, payload []byte) {
	most := t.env.tuning().ChunkBytes
	if t.mustSpareMemory() {
		most = min(most, history.LeastBlockBytes)
	}
	t.history.Append(head, payload, most)
}

// ordinaryHistoryBytes stay in memory even when that is short. A task that dropped them could not rest.
const ordinaryHistoryBytes = 8 << 10

func (t *factLog) mustSpareMemory() bool {
	return t.history.End() > ordinaryHistoryBytes && t.env.memoryShort()
}

// recentBytes is how much of the saved history stays in memory.
func (t *factLog) recentBytes() int {
	if t.mustSpareMemory() {
		return 0
	}
	return t.env.tuning().RecentBytes
}

// bytesAt returns the history from at to the end of its block.
func (t *factLog) bytesAt(at offset) []byte {
	b := t.blockAt(at)
	return b.Data[at-b.At:]
}

func (t *factLog) blockAt(at offset) history.Block {
	if b, ok := t.history.BlockAt(at); ok {
		return b
	}
	return t.env.chunks.At(t.owner(), at, func() history.Block { return taskstore.ReadChunk(t.env.Store, t.key, at) })
}

// owner names the task in what its Env keeps of the store. A pointer would keep a dropped task in memory.
func (t *factLog) owner() history.Owner {
	if t.id == 0 {
		t.env.lastID++
		t.id = t.env.lastID
	}
	return t.id
}

// read is readWhole, but leaves out a request, a receipt, a result or a decision's value. See heads.go.
func (t *factLog) read(at offset, f *fact) offset {
	c := history.Decoder(t.headAt(at))
	f.at = at
	return f.decodeHead(&c)
}

// readWhole decodes the fact at an offset into f, which must be zero or that same fact, and returns the offset of
// the next. The fact's names and payload share the history's memory.
func (t *factLog) readWhole(at offset, f *fact) offset {
	data := t.bytesAt(at)
	c := history.Decoder(data)
	f.at = at
	f.code(&c)
	return at + offset(len(data)-len(c.Buf))
}

// readKind is read for a fact whose kind is known.
func (t *factLog) readKind(at offset, kind factKind, f *fact) {
	t.read(at, f)
	if f.kind != kind {
		panic(history.Corrupt("the fact at %d is of kind %d, not %d", at, f.kind, kind))
	}
}

// payload returns that of the fact at an offset, or nil for none.
func (t *factLog) payload(at offset) []byte {
	if at == 0 {
		return nil
	}
	if written := &t.env.written; written.at == at && written.log == t {
		return written.payload
	}
	if _, resident := t.history.BlockAt(at); !resident {
		return t.recallPayload(at)
	}
	return t.readPayload(at)
}

func (t *factLog) readPayload(at offset) []byte {
	var f fact
	t.readWhole(at, &f)
	return f.payload
}

// saveHistory writes the facts that are new since the last Save.
func (t *factLog) saveHistory(w Writer) {
	tuning := t.env.tuning()
	t.env.saver.Save(w, t.key, &t.history, taskstore.Chunking{ChunkBytes: tuning.ChunkBytes, HeadsFrom: offset(tuning.HeadsFrom), Skim: skimFact})
}

// mostGrantBytes stay in memory for a task's calls under way, which may have 50 GB of requests.
const mostGrantBytes = 16 << 20

// trimHistory keeps the most recent blocks, and the grants of CLAIMED claims, whose Commit is about to ask
// for them. The store must show the last Save.
func (t archivist) trimHistory() {
	room := mostGrantBytes
	if t.mustSpareMemory() {
		room = ordinaryHistoryBytes
	}
	t.history.Trim(t.recentBytes(), func(b history.Block) bool {
		next := t.nextActive(anyClaimed, b.At, oldestFirst)
		if next == nil || next.at >= b.End() || cap(b.Data) > room {
			return false
		}
		room -= cap(b.Data)
		return true
	})
	t.copyNames()
}
