package replica

import (
	"slices"
)

// soleVoterTicks is how long a sole voter that knows no other server listens for a heartbeat before it leads.
const soleVoterTicks = 3 * heartbeatTicks

// soleVoterCheck is the part of the rejoin check for a disk whose server is the only voter. Such a disk may predate the
// promotion of other servers, which then hold a longer history. A report from any of them shows the newer membership,
// unless that server's disk is old or empty too.
type soleVoterCheck struct {
	configured  []ID
	startsAlone bool
	// hasOtherGeneration holds the servers that have rejected this replica's generation, and not reported since.
	hasOtherGeneration map[ID]bool
}

// ReportOtherGeneration tells the replica that peer holds the state of another restore or recovery.
func (r *Replica) ReportOtherGeneration(peer ID) { r.soleVoter.hasOtherGeneration[peer] = true }

// canLeadAlone reports whether the only voter of the newest known membership may complete its rejoin check.
func (r *Replica) canLeadAlone() bool {
	if r.tickCount < ElectionTicks && (r.tickCount < soleVoterTicks || len(r.listPeers()) > 0) {
		return false
	}
	others := r.listPossibleVoters()
	if slices.ContainsFunc(others, func(id ID) bool { return r.soleVoter.hasOtherGeneration[id] }) {
		return false
	}
	hasReport := slices.ContainsFunc(others, func(id ID) bool { return r.rejoinCheck.reports[id] != nil })
	return hasReport || len(others) == 0 || r.soleVoter.startsAlone
}

// listPossibleVoters returns the other servers that are members or configured, and have not been removed.
func (r *Replica) listPossibleVoters() []ID {
	membership := r.rejoinCheck.membership
	others := slices.Concat(r.soleVoter.configured, membership.BuildConfState().GetLearners())
	return slices.DeleteFunc(others, func(id ID) bool {
		return id == r.id ||
			slices.ContainsFunc(membership.RemovedNames, func(name string) bool { return DeriveID(name) == id })
	})
}
