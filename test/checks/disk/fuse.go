//go:build linux

package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"syscall"
)

// The part of linux/fuse.h that a file system of one file needs.
const (
	opForget, opGetattr, opOpen, opRead, opWrite = 2, 3, 14, 15, 16
	opRelease, opFsync, opFlush, opInit          = 18, 20, 25, 26
	opInterrupt, opBatchForget                   = 36, 42

	requestHeader, writeHeader, answerHeader = 40, 40, 16
	maxWrite                                 = 128 << 10
	bigWrites, directIO                      = 1 << 5, 1
)

var native = binary.NativeEndian

// mount shows the drive in place of the file at path, for as long as this process lives.
func mount(path string, d *drive) error {
	fd, err := syscall.Open("/dev/fuse", syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open /dev/fuse: %w", err)
	}
	if err := syscall.Mount("disk", path, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=100000,user_id=0,group_id=0", fd)); err != nil {
		return fmt.Errorf("mount %s: %w", path, err)
	}
	go serve(fd, d)
	return nil
}

func serve(fd int, d *drive) {
	request := make([]byte, 2*maxWrite)
	for {
		n, err := syscall.Read(fd, request)
		if errors.Is(err, syscall.EINTR) || errors.Is(err, syscall.ENOENT) {
			continue
		} else if err != nil {
			return // It was unmounted.
		}
		op := native.Uint32(request[4:])
		if op == opForget || op == opBatchForget || op == opInterrupt {
			continue
		}
		body, errno := answer(d, op, request[requestHeader:n])
		header := native.AppendUint32(nil, uint32(answerHeader+len(body)))
		header = append(native.AppendUint32(header, -uint32(errno)), request[8:16]...)
		if _, err := syscall.Write(fd, append(header, body...)); err != nil && !errors.Is(err, syscall.ENOENT) {
			log.Fatal(err)
		}
	}
}

func answer(d *drive, op uint32, in []byte) (out []byte, errno syscall.Errno) {
	if (op == opWrite || op == opFsync) && d.fails() {
		return nil, syscall.EIO
	}
	switch op {
	case opInit:
		out = make([]byte, 64)
		native.PutUint32(out, 7) // Version 7.26
		native.PutUint32(out[4:], 26)
		native.PutUint32(out[12:], bigWrites)
		native.PutUint32(out[20:], maxWrite)
	case opGetattr:
		out = make([]byte, 104)
		native.PutUint64(out, 3600) // The seconds for which it is valid
		native.PutUint64(out[16:], 1)
		native.PutUint64(out[24:], d.size)
		native.PutUint32(out[76:], syscall.S_IFREG|0o600)
		native.PutUint32(out[80:], 1)
	case opOpen:
		out = make([]byte, 16)
		native.PutUint32(out[8:], directIO)
	case opRead:
		out = make([]byte, native.Uint32(in[16:]))
		d.read(out, native.Uint64(in[8:]))
	case opWrite:
		d.write(in[writeHeader:], native.Uint64(in[8:]))
		out = native.AppendUint64(nil, 0)
		copy(out, in[16:20])
	case opFsync:
		d.flush()
	case opFlush, opRelease: // The file was closed.
	default:
		return nil, syscall.ENOSYS
	}
	return out, 0
}
