package main

import (
	"fmt"
	"io"
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// printJobs lists the background work that is left. The scrub, which nearly always has some, has its own column.
func printJobs(w io.Writer, nodes []*v1.NodeStatus) {
	header := "\nNODE\tJOB\tLEFT\tENDS\n"
	for _, n := range nodes {
		for _, job := range n.Jobs {
			if job.Left == 0 && job.BeginsInMs == 0 || job.Name == "scrub" {
				continue
			}
			left := either(job.Unit == "bytes", byteSize(int64(job.Left)), fmt.Sprint(job.Left, " ", job.Unit))
			fmt.Fprintf(w, "%s%s\t%s\t%s\t%s\n", header, n.Member.GetName(), job.Name, left, describeEnd(job))
			header = ""
		}
	}
}

func describeEnd(job *v1.JobStatus) string {
	about := func(ms uint64) time.Duration {
		return max(time.Duration(ms)*time.Millisecond, time.Second).Round(time.Second)
	}
	switch {
	case job.BeginsInMs > 0:
		return fmt.Sprint("begins in ", about(job.BeginsInMs))
	case job.EndsInMs > 0:
		return fmt.Sprint("in about ", about(job.EndsInMs))
	}
	return "-"
}
