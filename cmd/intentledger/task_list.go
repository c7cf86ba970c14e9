package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/tools/apiclient"
)

const taskListHelp = `Usage: intentledger task list [--prefix TEXT] [--contains TEXT] [--limit N] [--after CURSOR] [--json]

Lists the tasks whose names match. It goes through all names until it has found enough, which takes
seconds with millions of tasks on each node. task show and claim show need no such search.
An operator of * searches every namespace, unless it gives --namespace. If a partition cannot answer,
the rest is listed, the partition is named, and the exit code is 1.

Examples:
  intentledger task list --prefix trip-2027-
  intentledger task list --contains smith`

func runTaskList(ctx context.Context, args []string) error {
	f := newFlags("task list", taskListHelp)
	node := addNamespacedFlags(f, 10*time.Minute)
	request := &v1.ListTasksRequest{}
	f.StringVar(&request.Prefix, "prefix", "", "only the names that begin with `TEXT`")
	f.StringVar(&request.Contains, "contains", "", "only the names that have `TEXT` anywhere, in any case")
	limit := f.Uint("limit", 100, "list at most `N` tasks")
	f.StringVar(&request.Cursor, "after", "", "go on from the `CURSOR` that an earlier list ended with")
	asJSON := f.Bool("json", false, "print JSON")
	if err := f.parse(args); err != nil {
		return err
	}
	if *limit == 0 {
		return f.mistake("--limit must be at least 1")
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		list, err := listTasks(ctx, client, request, *limit)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(list)
		} else {
			err = printTaskNames(list.Tasks)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "Found %d in %d%% of the tasks.%s\n",
			len(list.Tasks), list.SearchedPercent, either(list.NextCursor != "", " For more, add --after "+list.NextCursor, ""))
		return incomplete(list.Unreached)
	})
}

// listTasks joins pages.
func listTasks(ctx context.Context, client *apiclient.Client, request *v1.ListTasksRequest, limit uint) (*v1.ListTasksResponse, error) {
	list := &v1.ListTasksResponse{}
	for more := true; more; more = list.NextCursor != "" && uint(len(list.Tasks)) < limit {
		request.Limit = uint32(min(limit-uint(len(list.Tasks)), limits.MaxWaitingLimit))
		page, err := client.Review.ListTasks(ctx, request)
		if err != nil {
			return nil, err
		}
		list.Tasks, list.Unreached = append(list.Tasks, page.Tasks...), append(list.Unreached, page.Unreached...)
		list.SearchedPercent, list.NextCursor, request.Cursor = page.SearchedPercent, page.NextCursor, page.NextCursor
	}
	slices.SortFunc(list.Tasks, func(a, b *v1.TaskName) int {
		return cmp.Or(cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.Name, b.Name))
	})
	slices.Sort(list.Unreached)
	list.Unreached = slices.Compact(list.Unreached)
	return list, nil
}

func printTaskNames(tasks []*v1.TaskName) error {
	w := newTable()
	if len(tasks) > 0 {
		fmt.Fprintln(w, "NAMESPACE\tTASK")
	}
	for _, task := range tasks {
		fmt.Fprintf(w, "%s\t%s\n", task.Namespace, plain(task.Name))
	}
	return w.Flush()
}
