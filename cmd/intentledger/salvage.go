package main

import (
	"context"
	"fmt"

	"intentledger/internal/tools/backup"
)

const salvageHelp = `Usage: intentledger salvage --to DIR FOLDER...

For a cluster that cannot serve, because every copy of something is damaged or too many nodes
are gone. It merges all that can be read in the stopped nodes' data folders into a new backup,
for intentledger restore. Give every node's folder, and the last backup too if you have one.
It changes none of them, and needs room in DIR for all of them together and one copy more.

It closes and lists each task that has lost part of its history, so that no retry books again.
It also says in which partitions whole tasks may be missing.

Example:
  intentledger salvage --to /backups/salvaged /mnt/n1 /mnt/n2 /mnt/n3 /backups/ledger`

func runSalvage(ctx context.Context, args []string) error {
	f := newFlags("salvage", salvageHelp)
	to := f.String("to", "", "a new or empty `DIR` for the backup")
	paths, err := f.parseOperands(args, "to")
	if err != nil {
		return err
	}
	if len(paths) == 0 {
		return f.mistake("name the nodes' data folders")
	}
	folder, err := backup.Create(*to)
	if err != nil {
		return err
	}
	defer folder.Close()
	var salvaged backup.Salvaged
	progress := &backup.Progress{}
	err = withProgress(func() (err error) {
		salvaged, err = folder.Salvage(ctx, paths, progress)
		return err
	}, func() string {
		return fmt.Sprintf("Read %s, and wrote %d partitions.", byteSize(progress.Bytes.Load()), progress.Partitions.Load())
	})
	if err != nil {
		return err
	}
	printLosses(salvaged, clock(folder.Manifest().Time.UnixMilli()))
	fmt.Printf("Salvaged %d tasks, and closed %d of them. Next, on empty nodes: intentledger restore --from %s\n", progress.Tasks.Load(), len(salvaged.Closed), *to)
	return nil
}

func printLosses(salvaged backup.Salvaged, wholeBefore string) {
	for _, err := range salvaged.Unreadable {
		fmt.Println(plain("Could not read " + err.Error()))
	}
	for _, task := range salvaged.Closed {
		fmt.Printf("Closed task %q in namespace %q: %s.\n", task.Name, task.Namespace, task.Why)
	}
	for _, doubt := range salvaged.Doubts {
		if doubt.Share > 0 {
			fmt.Printf("Partition %d may lack tasks of any age: no folder is sound for %.3g%% of its names.\n", doubt.Partition, 100*doubt.Share)
		}
		if doubt.Lacked != "" {
			fmt.Printf("Partition %d may lack tasks of any age: %s.\n", doubt.Partition, plain(doubt.Lacked))
		}
		if doubt.Minority {
			fmt.Printf("Partition %d may lack its last writes: most of its replicas' logs are missing or cut short.\n", doubt.Partition)
		}
	}
	if salvaged.CatalogInDoubt {
		fmt.Println("The keys and settings may lack their last changes. Check them before you confirm a key or release the hold.")
	}
	if len(salvaged.Doubts) > 0 {
		fmt.Println("Compare the restored ledger with the providers' whole books before you release its hold.")
	} else {
		fmt.Printf("No other task lacks anything that was acknowledged before %s. These folders cannot show whether the ledger served after that.\n", wholeBefore)
	}
}
