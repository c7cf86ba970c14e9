# Backups in a bucket

## The problem

A model that tried 0.8.0 as a new user wanted its backup in S3. The manual's way was to stop `--follow` and copy the folder, which gives up being seconds behind.
Copying while it ran left the bucket unrestorable once in eight tries, because a merge removed files between the copying of the manifest and of the rest.
`--to s3://…` had written a local folder named `s3:` ([LN1](bugs/LN1-backup-to-a-url-writes-a-local-folder.md)), and no alert covered a stale backup.

## One path for both

A [backup](backup.md) was already what a bucket is good at: files that never change, and one manifest that is replaced in one step. So `Folder` now stands on a `store`, which is a folder or a bucket,
and the format, the merges, the erasure, the signature and the check are the same code. A bucket's objects, copied to a folder, restore from there.

| Option | Why not |
| --- | --- |
| Write a local folder, and mirror it in the right order | It needs a disk as large as the backup, in a container too, and a restore needs a second. |
| Mount the bucket | A rename is a copy there, and `flock` holds on one machine only. |
| A `store` under the folder's code | Chosen. |

The first two were weighed on paper only. The folder's code leaned on three things that a bucket lacks.

**A lock.** A lease object needs clocks, and a paused holder still writes after its lease. Instead each write of the manifest carries `If-Match`, and holds its run's name, so the first write of a new run fences all earlier ones.
File names hold the run's name too, so a late write replaces nothing. A run lists the objects, then reads the manifest, and removes nothing until it has replaced that. So all that it removes was left by fenced runs.
It waits 2 s between its read and its write, or a nightly job would evict a healthy follower about half the time. If an answer is lost, the repeat fails its own condition, so the writer reads the manifest back and compares bytes.
Some servers ignore the condition, so each run tries a wrong one, and refuses a server that takes it.

**Files that stay readable once removed.** A scan reads files while a merge drops them. The bucket's store counts open files, and removes a dropped one only when it is closed and 15 minutes have passed.
The delay lets `restore --check` run beside a follower, which a folder's lock forbids.

**Cheap reads.** A block is 128 KiB, which at a round trip of 30 ms is 4 MB/s. An object now fetches its last 64 KiB at once, and 1 MiB ahead when it is read straight on, and a reader starts 16 files at a time, outside the manifest's lock.
These sizes are reasoned, and no others were measured. The patrol looks every 15 minutes and not twice a second, since requests and bytes are billed.

Uploads go from memory in parts of 8 MiB, each repeated by itself. The library's streaming upload was one call, but cannot outlast an outage, and a temporary file needs a disk that the image lacks.

## A period to keep

An earlier state is an old manifest, saved as a file. I first meant to find these by listing. But a fenced writer could then add a state whose files its successor had removed.
So the manifest lists them, and they are under its condition and its signature. It is written twice a second, so the list must be short: 30 states, whatever the period.
Hourly states for a day and daily ones after that would be finer, but need a second rule, and grow with the period. The period is stored, so a run without `--keep` deletes nothing.

A manifest with neither a run nor a period is still format 3, which 0.8.0 reads.

## The alert

The backup could have served its own metrics, but a nightly run is not there to be scraped, and a missing scrape job fires nothing. It already asks a node for the catalog twice a second, so that request now carries the time of the last saved manifest.
The node keeps it in memory only. The alert takes the highest value of two days, so a restart costs nothing. Two backups of one cluster hide each other's age.

## The library

| Library | Finding |
| --- | --- |
| `aws-sdk-go-v2` | One module that its `config` package needs could not be fetched here, so it was not measured. Its default chain asks the metadata address. |
| `minio-go` 7.4.1, Apache-2.0 | Chosen. With its ten new modules, the program grows from 69.8 to 74.2 MB, and `intentledger version` takes 22.7 ms for 21.3 (medians of 100 runs in turn, on a busy host). |

The program assumes no host. Without a region or an endpoint it fails, and it asks for a role's credentials only at an address that a variable gives or implies.

## Tests, and what they found

`.ci/buckets` runs the commands against MinIO. A kill leaves just what the writes so far have made, so a proxy holds each write until `restore --check` has passed on the last. That covers every moment of its runs, about 45 writes, where random kills would sample a few.

The test of two writers found a mistake of mine. A fenced follower woke, missed a file that its successor had merged away, and called the sound backup damaged. It now reads the manifest before it says so.

## A second server, further away

SeaweedFS 4.18 behind a proxy that adds a round trip of 30 ms, with one node of four partitions, all on four cores. These are single runs, on a backup of 547 MB.

| Command | Seconds | MB/s |
| --- | --: | --: |
| The first backup | 53 | 10 |
| A run with nothing new | 25 | 22 |
| `restore --check`, alone or beside a follower | 7.5 | 73 to 78 |
| `restore`, with its check, after the follower was killed | 16 | 37 |

A second writer was refused, and a follower under 3,000 steps a second was 0.9 s behind once it had checked the backup. But that check kept its time still for 30 s.
A run checks one partition at a time, with one request in flight, where `restore --check` takes four. Fetching the next MiB while the last is decoded, and sending a part while the next fills, are the next steps.

Not tried: AWS itself, TLS to a bucket, the roles of EKS and EC2, the aborting of a killed run's parts (MinIO does not list them by prefix), and a backup of more than 600 MB.
