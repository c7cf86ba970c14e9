//go:build !linux || !(amd64 || arm64)

package aio

import "errors"

// Here no file suits. The Linux file describes the methods.

func Suits(uintptr) bool { return false }

type Queue struct{}

func Open(int) (*Queue, error)        { return nil, errors.ErrUnsupported }
func (q *Queue) Start(Write) error    { return errors.ErrUnsupported }
func (q *Queue) Ended() (bool, error) { return false, nil }
func (q *Queue) Close()               {}
