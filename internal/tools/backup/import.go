package backup

import (
	"context"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/apiclient"
)

// importsAtOnce is how many tasks take their rows at a time.
const importsAtOnce = 32

// Import sends each row that could be read, and sets its Result or its Err. A task's rows go in
// order, so that of two which want one slot, the first wins in every run. It stops at an error that
// is no fault of one row, and leaves the rows that it did not get to as they were.
func Import(ctx context.Context, o Options, rows []Row) error {
	byTask := map[string][]*Row{}
	for i := range rows {
		if row := &rows[i]; row.Err == nil {
			byTask[row.Effect.Task] = append(byTask[row.Effect.Task], row)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(importsAtOnce)
	for _, rows := range byTask {
		group.Go(func() error {
			for _, row := range rows {
				if err := importRow(ctx, o, row); err != nil {
					return err
				}
				o.Progress.Rows.Add(1)
			}
			return nil
		})
	}
	return group.Wait()
}

func importRow(ctx context.Context, o Options, row *Row) error {
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	var result *v1.ImportResponse
	err := apiclient.Retry(ctx, func() (err error) {
		result, err = o.Client.Review.Import(ctx, row.Effect)
		return err
	})
	switch {
	case err == nil:
		row.Result = result
	case IsRowsFault(err):
		row.Err = err
	default:
		return err
	}
	return nil
}

// IsRowsFault reports whether the ledger has refused one row, and may take the others.
func IsRowsFault(err error) bool {
	return refused(err) && connect.CodeOf(err) != connect.CodeUnauthenticated && connect.CodeOf(err) != connect.CodePermissionDenied
}
