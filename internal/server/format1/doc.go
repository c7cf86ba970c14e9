// Package format1 is all that this release knows of stored format 1, which the first release wrote.
//
// Format 1 differs from format 2 in two ways:
//
//   - Its logs hold commands, which every replica judged for itself. Some may be unapplied when a
//     node is upgraded, and no node alone knows which of those are committed. So they stay in the
//     log, and each is turned into facts when it commits: by a Judge for a partition, and by
//     Directory for the directory.
//   - Its tasks' keys have no hash. Migrate rewrites them before the node starts.
//
// The rules here are frozen, mistakes included. The first release may have acknowledged any of these
// commands, so another ruling would lose that answer, or set replicas apart. That is why they share
// no code with package ledger, whose rules move on.
package format1
