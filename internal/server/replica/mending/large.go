package mending

import (
	"intentledger/internal/server/mend"
	"intentledger/internal/server/wire"
)

// readLarge asks for the next page of the assembly's large tasks, or ends the assembly.
func (m *Mending) readLarge() {
	if len(m.large) == 0 {
		m.large = nil
		m.endAssembly()
		return
	}
	source, keys := m.large[0].Next()
	if source == mend.OwnStore {
		source = m.config.Self
	}
	m.sources = []uint64{source}
	m.askSource(keys)
}

func (m *Mending) writeLarge(page *wire.Salvage) {
	task, state, goesOn := m.large[0], m.config.State, false
	mark := m.replica.MarkAhead(state.Mark())
	m.replica.Work(m, func() (err error) {
		goesOn, err = task.Write(state, mark, page)
		return err
	}, func() {
		if !goesOn {
			m.giveUpLarge()
			return
		}
		if task.Done() {
			m.large = m.large[1:]
		}
		m.readLarge()
	})
}

// giveUpLarge leaves a task to the next pass, since a source no longer gives a piece that it had.
func (m *Mending) giveUpLarge() {
	m.lacking, m.large = append(m.lacking, m.large[0].Keys()), m.large[1:]
	m.readLarge()
}
