package backup

import (
	"testing"

	"intentledger/internal/tools/localcluster"
)

func TestASecondStandbyIsNotPromotedAfterASwitchToTheFirst(t *testing.T) {
	t.Parallel()
	first := newSite(t, localcluster.Options{Partitions: 3})
	planned, spare := standbyOf(first, localcluster.Options{}), standbyOf(first, localcluster.Options{})
	follow := spare.standby("follow", first)
	spare.awaitCopy()
	follow.kill()
	planned.standby("switch", first, "--max-pause", "1m").want(0, "with every write")

	spare.standby("promote", first, "--accept-data-loss").want(1, "another standby", planned.Addrs()[0], "Nothing was changed")
	spare.start("status").want(0, "It is a STANDBY")
	spare.start("standby promote", "--accept-data-loss").want(0)
	spare.standby("promote", first, "--accept-data-loss").want(1, "another standby", planned.Addrs()[0])
}
