package datapath

import (
	"bytes"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/read/peer"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
)

// hintPrefix starts each message of an exchange of hints between peers. Any other call is for a profile.Coordinator.
var hintPrefix = []byte{0x80}

// handleCall is peer.Config.HandleCall.
func (p *Path) handleCall(ctx context.Context, payload []byte) []byte {
	encoded, isExchange := bytes.CutPrefix(payload, hintPrefix)
	if !isExchange {
		return p.profileCoordinator.HandleCall(payload)
	}
	var request hint.Request
	if proto.Unmarshal(encoded, &request) != nil {
		return nil
	}
	return encodeHintMessage(p.Hints.Exchange(ctx, &request))
}

// encodeHintMessage returns nil after a failure.
func encodeHintMessage(message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(bytes.Clone(hintPrefix), message)
	if err != nil {
		return nil
	}
	return encoded
}

// newHintExchange returns nil if call is nil.
func newHintExchange(call peer.CallFunc) hint.ExchangeFunc {
	if call == nil {
		return nil
	}
	return func(ctx context.Context, request *hint.Request) (*hint.Response, error) {
		reply, err := call(ctx, encodeHintMessage(request))
		if err != nil {
			return nil, err
		}
		encoded, isExchange := bytes.CutPrefix(reply, hintPrefix)
		if !isExchange {
			return nil, errcode.Unsupported.Errorf("the peer does not exchange hints")
		}
		var response hint.Response
		return &response, proto.Unmarshal(encoded, &response)
	}
}

// ReplicateHints keeps p.Hints in step with the other hosts and the servers, until ctx ends.
func (p *Path) ReplicateHints(ctx context.Context, listServers func() []hint.ExchangeFunc) {
	p.Peers.WaitForPeers(ctx) // Until then, each host would take itself for the root.
	p.Hints.Replicate(ctx, hint.Topology{
		GetParent:   func() hint.ExchangeFunc { return newHintExchange(p.Peers.GetTreeParent()) },
		GetRoot:     func() hint.ExchangeFunc { return newHintExchange(p.Peers.GetTreeRoot()) },
		ListServers: listServers,
	})
}
