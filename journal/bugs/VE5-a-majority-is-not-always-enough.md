# VE5: "Work goes on once a majority is back" was not always so

Status: fixed in the manual. J14, VC1 and QC7 have their own states.

The project's journal admitted this, and a model that read it listed it. It was untrue after a reboot beside a dead node (J14), and in two stalls (VC1 and QC7). Each has its own file.

The promise now says when a rebooted node counts. That is no fix of J14, whose file shows why none is safe after a crash. The stalls have no exception.

Test: `TestAnOperatorVouchesForARebootedNodeWhosePeerIsGone`.
