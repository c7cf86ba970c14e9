# VD6: a key that may back up can forge a backup

Status: open. No fix has been tried.

A model that read the manual of 0.7.0 listed it. It takes write access to the backup's folder. A node could sign the contents that it sends, in place of what the command gives it.

An older signed copy also passes. That is a limit, since it has the bytes of a true backup whose successors were never made. `restore` prints its time.
