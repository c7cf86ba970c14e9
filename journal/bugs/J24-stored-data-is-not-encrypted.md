# J24: Folders and backups are readable, and one certificate cannot be revoked

Status: open.

The project's own journal or manual admitted this, and a model that read them listed it. Data folders and backups hold requests as they were sent, and whoever can write
to a backup can forge it. A node's certificate gives all the data, and only a new authority shuts it out.

No fix was tried. Keys for stored data and a list of revoked certificates would both be new features.

[backup_and_folders_hold_plain_payloads.py](../../test/known/finds/admitted/backup_and_folders_hold_plain_payloads.py) shows it on real nodes. It finds a request in both
places, and has no control. The forgery and the stolen certificate were not staged.
