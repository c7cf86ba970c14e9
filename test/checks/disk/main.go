//go:build linux

// Disk is a drive with a volatile cache, in memory. It appears as the file IMAGE, on which a file system can be mounted
// through a loop device. A write, even a direct one, is safe only after the next flush. It needs root.
//
//	disk IMAGE MEBIBYTES
//
// It takes one order from each line of its input, and answers each with a line:
//
//	delay MS   each flush takes that long
//	hang       nothing is answered until "wake"
//	wake
//	fail N     that percentage of writes and flushes ends with an error and does nothing, until the next boot
//	cut        the power fails. It hangs, and answers with the number of sectors that it lost.
//	boot       it shows what outlasted the cut, and forgets all that was written since
//	snapshot   it remembers what has been flushed
//	rollback   the next boot shows the snapshot
//	lie        it answers flushes without making them, which breaks the ledger's assumptions
package main

import (
	"bufio"
	"cmp"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: disk IMAGE MEBIBYTES")
	}
	mebibytes, err := strconv.ParseUint(os.Args[2], 10, 32)
	if err != nil {
		log.Fatal(err)
	}
	d := newDrive(mebibytes << 20)
	if err := mount(os.Args[1], d); err != nil {
		log.Fatal(err)
	}
	fmt.Println(0)
	for orders := bufio.NewScanner(os.Stdin); orders.Scan(); {
		fmt.Println(obey(d, orders.Text()))
	}
}

func obey(d *drive, order string) (lostSectors int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer d.awake.Broadcast()
	verb, digits, _ := strings.Cut(order, " ")
	number, err := strconv.Atoi(cmp.Or(digits, "0"))
	if err != nil {
		log.Fatal(err)
	}
	switch verb {
	case "delay":
		d.delay = time.Duration(number) * time.Millisecond
	case "fail":
		d.failsPercent = number
	case "hang", "wake":
		d.hung = verb == "hang"
	case "cut":
		return d.cut()
	case "boot":
		d.flushed, d.cached, d.atBoot, d.failsPercent = d.atBoot, image{}, nil, 0
	case "snapshot":
		d.snapshot = d.flushed.clone()
	case "rollback":
		d.atBoot, d.snapshot = d.snapshot, nil
	case "lie":
		d.lies = true
	default:
		log.Fatalf("there is no order %q", order)
	}
	return 0
}
