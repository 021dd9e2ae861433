package control

import (
	"time"

	"github.com/google/uuid"
)

// The headers that the client and the servers exchange beside the messages.
const (
	// CallIDHeader is a random decimal number that is the same in all tries of one call.
	CallIDHeader = "Tine-Call-Id"
	// CatalogVersionHeader holds a CatalogVersion: the leader's in a reply, and in a request the highest one that the
	// client has seen.
	CatalogVersionHeader = "Tine-Catalog-Version"
	// HostRemovedHeader is on the rejection of a host that an operator has removed.
	HostRemovedHeader = "Tine-Host-Removed"
	// InDoubtHeader is present if an earlier try of the call may have reached a server.
	InDoubtHeader = "Tine-In-Doubt"
	// MembersHeader is on the reply to a renewal, and has one value NAME=HOST:PORT for each server.
	MembersHeader = "Tine-Members"
	// NotLeaderHeader is on a rejection by a server that is not the leader.
	NotLeaderHeader = "Tine-Not-Leader"
	// PrivateIDHeader is present if the client has generated the request id, which no other call can then repeat.
	PrivateIDHeader = "Tine-Private-Id"
	// ProtocolVersionHeader is on each request, and says which calls and fields the client knows.
	ProtocolVersionHeader = "Tine-Protocol-Version"
	// RetryAfterHeader is on a rejection by an overloaded leader, and holds the least delay in milliseconds.
	RetryAfterHeader = "Tine-Retry-After-Ms"
	// StoreFailureHeader is on an error of the object store, which has retried by itself.
	StoreFailureHeader = "Tine-Store-Failure"
)

// MaxMessageBytes limits a request.
const MaxMessageBytes = 8 << 20

// MaxLeaderWait is how long a server that knows a leader holds a GetLeader call that waits for a later one.
const MaxLeaderWait = 10 * time.Second

// NewRequestID returns a UUIDv7. The service rejects it, with or without a suffix, once its result may have expired.
func NewRequestID() string { return uuid.Must(uuid.NewV7()).String() }
