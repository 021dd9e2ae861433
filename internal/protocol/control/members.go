package control

import (
	"net/http"
	"slices"
	"strings"
)

// Member is a server, as the leader lists it.
type Member struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// WriteMembers sets MembersHeader.
func WriteMembers(header http.Header, members []Member) {
	for _, member := range members {
		header.Add(MembersHeader, member.Name+"="+member.Address)
	}
}

// recordMembers keeps the members in header, if it has any, that are not known to be configured servers.
func (c *Client) recordMembers(header http.Header) {
	entries := header.Values(MembersHeader)
	if len(entries) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var members []Member
	for _, entry := range entries {
		name, address, _ := strings.Cut(entry, "=")
		c.recordAddress(name, address)
		isSame := func(server *endpoint) bool { return server.name == name || server.address == address }
		if !slices.ContainsFunc(c.listConfiguredEndpoints(), isSame) {
			members = append(members, Member{Name: name, Address: address})
		}
	}
	if !slices.Equal(members, c.state.Members) {
		c.setMembers(members)
		c.signalStateChange()
	}
}

// recordAddress forgets which endpoints reach the server name if that has moved. It requires c.mutex.
func (c *Client) recordAddress(name, address string) {
	if previous := c.advertisedAddresses[name]; previous != "" && previous != address {
		for _, server := range c.endpoints {
			if server.name == name {
				server.name = server.address // No server has such a name.
			}
		}
	}
	c.advertisedAddresses[name] = address
}

// setMembers requires c.mutex.
func (c *Client) setMembers(members []Member) {
	c.state.Members = members
	c.memberEndpoints = nil
	for _, member := range members {
		c.memberEndpoints = append(c.memberEndpoints, c.newEndpoint(member.Address))
	}
}

func (c *Client) listConfiguredEndpoints() []*endpoint { return c.endpoints[:len(c.config.Servers)] }

// startMemberPollers asks the other members only once no configured server leads to a leader, because the configured
// addresses may be those of proxies that the operator prefers. It requires c.mutex.
func (c *Client) startMemberPollers(r *route) {
	isUsable := func(server *endpoint) bool { return server != r.leader && !server.hasFailed }
	if !slices.ContainsFunc(c.listConfiguredEndpoints(), isUsable) {
		for _, server := range c.memberEndpoints {
			c.startPoller(r, server)
		}
	}
}
