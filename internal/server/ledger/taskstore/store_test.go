package taskstore

import (
	"bytes"

	"github.com/tidwall/btree"
)

// memStore shows each write at once.
type memStore struct{ records btree.Map[string, []byte] }

func (s *memStore) Put(key, value []byte) { s.records.Set(string(key), bytes.Clone(value)) }

func (s *memStore) PutLasting(key []byte, parts [][]byte) { s.Put(key, bytes.Join(parts, nil)) }

func (s *memStore) Delete(key []byte) { s.records.Delete(string(key)) }

func (s *memStore) Erase(lo, hi []byte) {
	for _, key := range s.records.Keys() {
		if string(lo) <= key && key < string(hi) {
			s.records.Delete(key)
		}
	}
}

func (s *memStore) Get(key []byte) []byte {
	value, _ := s.records.Get(string(key))
	return value
}

func (s *memStore) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	s.records.Ascend(string(lo), func(key string, value []byte) bool { return key < string(hi) && visit([]byte(key), value) })
}

func (s *memStore) ScanBack(lo, hi []byte, visit func(key, value []byte) bool) {
	s.records.Descend(string(hi), func(key string, value []byte) bool {
		return key == string(hi) || key >= string(lo) && visit([]byte(key), value)
	})
}

func (s *memStore) ScanKeys(lo, hi []byte, visit func(key []byte) bool) {
	s.Scan(lo, hi, func(key, _ []byte) bool { return visit(key) })
}
