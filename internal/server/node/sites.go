package node

import (
	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/wire"
)

// tellSite has the directory record the site in which this node was started. Replicas then move if they must. So
// a node that joined without a site needs only a restart. Without --site, it keeps the one that is recorded.
func (n *control) tellSite() {
	if site := n.config.Self.Site; site != "" && site != n.dir.Member(n.id).Site && n.level() >= release.LowestServed {
		n.TellDirectory(&wire.Command{Kind: &wire.Command_Locate{Locate: &v1.Member{Id: n.id, Site: site}}})
	}
}
