package memdisk

// Used counts the bytes of the log's files and of the state's records.
func (d *Disk) Used() (bytes int64) {
	for _, f := range d.dir.names {
		bytes += int64(len(f.data))
	}
	d.store.now.Scan(func(key string, r record) bool {
		bytes += int64(len(key) + len(r.value))
		return true
	})
	return bytes
}
