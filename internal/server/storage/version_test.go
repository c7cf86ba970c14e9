package storage

import (
	"errors"
	"reflect"
	"testing"
)

func FuzzVersion(f *testing.F) {
	f.Add(storedVersion(3, Mark{Point{7, 2}, []byte("config")}).encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		v, err := parseVersion(b)
		if errors.Is(err, ErrDamaged) {
			return
		}
		if again, err := parseVersion(v.encode()); err != nil || !reflect.DeepEqual(again, v) {
			t.Fatalf("%+v came back as %+v, %v", v, again, err)
		}
	})
}
