package staging

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

// getHedgeDelay is the wait for one server's copy after which the next server is asked too.
const getHedgeDelay = 100 * time.Millisecond

// FindCopy returns nil if the server name has the pack id. The incarnation is also valid with errcode.NotFound.
func (c *Client) FindCopy(ctx context.Context, name string, id pack.ID) (incarnation uint64, err error) {
	e, err := c.getEndpoint(name)
	if err != nil {
		return 0, err
	}
	response, err := c.getPart(ctx, e, &controlv1.GetRequest{Id: contract.EncodePackID(id), Length: 1})
	return response.GetIncarnation(), err
}

// getPart also returns the response with errcode.NotFound.
func (c *Client) getPart(
	ctx context.Context, e *endpoint, request *controlv1.GetRequest,
) (*controlv1.GetResponse, error) {
	id := contract.DecodePackID(request.GetId())
	response, err := invoke(ctx, c, e, request, service.Get)
	if err != nil {
		return nil, err
	}
	if response.GetIsMissing() {
		return response, errcode.NotFound.Errorf("server %s has no copy of pack %s", e.name, id)
	}
	return response, verifyChecksum(id, response.GetData(), response.GetCrc32C())
}

// Get is GetStaged for all of the pack id.
func (c *Client) Get(ctx context.Context, id pack.ID) ([]byte, error) {
	return c.GetStaged(ctx, pack.Extent{Pack: id, Length: MaxPackBytes})
}

// GetStaged returns the bytes of extent from any server's copy. They are short where the pack ends. It returns
// errcode.NotFound only if every server has replied that it has none, and otherwise errcode.Unavailable.
func (c *Client) GetStaged(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return c.getExtent(ctx, extent, false)
}

// GetRecent is GetStaged, except that it also finds the copies that the servers still have of stored packs.
func (c *Client) GetRecent(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return c.getExtent(ctx, extent, true)
}

func (c *Client) getExtent(ctx context.Context, extent pack.Extent, acceptsStored bool) ([]byte, error) {
	endpoints, _ := c.listEndpoints()
	if len(endpoints) == 0 {
		return nil, errcode.Unavailable.Errorf("read the staged pack %s: no server is known yet", extent.Pack)
	}
	var data []byte
	for offset, end := extent.Offset, extent.End(); offset < end; {
		request := &controlv1.GetRequest{
			Id: contract.EncodePackID(extent.Pack), Offset: offset, Length: min(end-offset, partBytes),
			AcceptsStored: acceptsStored,
		}
		response, holderIndex, err := c.getFromAny(ctx, endpoints, request)
		if err != nil {
			return nil, err
		}
		endpoints[0], endpoints[holderIndex] = endpoints[holderIndex], endpoints[0]
		if data == nil {
			data = response.GetData()
		} else {
			data = append(data, response.GetData()...)
		}
		offset += request.GetLength()
		end = min(end, response.GetPackSize())
	}
	return data, nil
}

// getFromAny asks endpoints in turn, and returns the first copy and the index of its server.
func (c *Client) getFromAny(
	ctx context.Context, endpoints []*endpoint, request *controlv1.GetRequest,
) (_ *controlv1.GetResponse, holderIndex int, _ error) {
	type reply struct {
		index    int
		response *controlv1.GetResponse
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply, len(endpoints))
	var failure error
	for startedCount, repliedCount := 0, 0; repliedCount < len(endpoints); {
		var hedge <-chan time.Time
		if startedCount < len(endpoints) {
			go func(index int, e *endpoint) {
				response, err := c.getPart(ctx, e, request)
				replies <- reply{index: index, response: response, err: err}
			}(startedCount, endpoints[startedCount])
			startedCount++
			hedge = time.After(getHedgeDelay)
		}
		select {
		case <-hedge:
			c.setResponsive(endpoints[startedCount-1], false)
		case r := <-replies:
			if r.err == nil {
				return r.response, r.index, nil
			}
			repliedCount++
			if !errors.Is(r.err, errcode.NotFound) {
				failure = r.err
			}
		}
	}
	id := contract.DecodePackID(request.GetId())
	if failure != nil {
		return nil, 0, errcode.Unavailable.Errorf("read the staged pack %s: %s", id, failure.Error())
	}
	return nil, 0, errcode.NotFound.Errorf("no server has a copy of pack %s", id)
}
