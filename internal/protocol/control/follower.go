package control

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// followerTimeout is the delay that a paused follower adds to a listing.
	followerTimeout = 500 * time.Millisecond
	// followerSkipDuration is how long a follower gets no listing after one that it could not serve.
	followerSkipDuration = 5 * time.Second
)

// tryFollower reports whether a follower has served the call. Only the leader's errors reach the caller.
func (c *call) tryFollower(ctx context.Context, send func(context.Context, service) error) bool {
	follower := c.chooseFollower()
	if follower == nil {
		return false
	}
	tryCtx, cancel := context.WithTimeout(ctx, followerTimeout)
	defer cancel()
	err := send(tryCtx, follower.service)
	if err == nil || ctx.Err() != nil {
		return err == nil
	}
	if reply := errcode.FromConnect(err); reply == nil || errcode.Classify(reply) == errcode.Unavailable {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		follower.skippedUntil = time.Now().Add(followerSkipDuration)
	}
	return false
}

// chooseFollower returns nil if the leader is unknown, or no other server is usable.
func (c *Client) chooseFollower() *endpoint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	followers := slices.DeleteFunc(slices.Clone(c.endpoints), func(server *endpoint) bool {
		return server == c.route.leader || now.Before(server.skippedUntil)
	})
	if c.route.leader == nil || len(followers) == 0 {
		return nil
	}
	return followers[rand.N(len(followers))]
}
