// Package bulk has the rules for moving much data over a link that may be slow. Snapshots, mending and backups share them.
//
//  1. The receiver pulls a page at a time, and names where it has got to. So a transfer resumes after a lost page.
//  2. Only a few transfers go at once. If 48 pages of 512 KiB share 8 Mbit/s, each takes 25 s, and all else waits behind them.
//  3. A timeout counts only silence. A page that is thrown away while it arrives costs the link twice.
//
// Line and Wait are for a node's loops, which bring their own time. Watch is for a command's HTTP requests.
package bulk
