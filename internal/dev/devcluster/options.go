package devcluster

import (
	"cmp"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus"
)

// DefaultDirectory holds the cluster of `tine dev` without --dir. Clients find its first host by themselves.
const DefaultDirectory = "/var/lib/tine-dev"

// The kinds of object store.
const (
	StoreDirectory = "dir"
	StoreGarage    = "garage"
	StoreMinIO     = "minio"
	// StoreMinIO4 is four MinIO processes with one drive each, where StoreMinIO is one with four drives.
	StoreMinIO4 = "minio4"
	// StoreLimited is one process with storesim.SmallCapacity, on which an overload is cheap to reproduce.
	StoreLimited = "limited"
)

const (
	maxServerCount  = consensus.MaxMemberCount
	maxHostCount    = 1000
	maxGatewayCount = 16
)

// DefaultHostCount is the default of Options.HostCount.
const DefaultHostCount = 2

// Options describe a cluster. A zero field takes the value from the cluster's previous Up, or else the default.
type Options struct {
	// Binary is the tine executable; default: the running one.
	Binary string `json:"binary"`
	// ServerCount is fixed once the cluster exists; default 3.
	ServerCount int `json:"server_count"`
	// HostCount may grow later; default DefaultHostCount.
	HostCount int `json:"host_count"`
	// MinGatewayCount is the least number of gateways. Those of an earlier Up stay.
	MinGatewayCount int `json:"gateway_count,omitempty"`
	// Store is one of the kinds of object store; default StoreDirectory. It is fixed once the cluster exists.
	Store string `json:"store"`
	// StoreIP is the address of this machine on which a new MinIO or limited store listens; default 127.0.0.1.
	// In a container, StoreMinIO4 starts only on one that is no loopback address.
	StoreIP string `json:"store_ip,omitempty"`

	// These are the nodes' settings of the same names.
	Grace              time.Duration `json:"grace"`
	StoreLatency       time.Duration `json:"store_latency"`
	CacheSize          int64         `json:"cache_size"`
	CollectionInterval time.Duration `json:"collection_interval"`
	// ServerArguments and HostArguments are further flags of `tine server` and `tine host`.
	ServerArguments []string `json:"server_arguments"`
	HostArguments   []string `json:"host_arguments"`

	// CustomizeNode, if not nil, may change each new node before any address is handed to the others.
	// To put a proxy in front of a node, forward a new address to ListenAddress and store it in Address.
	// To run a node in a network namespace, set CommandPrefix to `nsenter --net=PATH` and set all its addresses.
	CustomizeNode func(node *Node) `json:"-"`
}

// complete fills the zero fields, and rejects what cannot change.
func (o *Options) complete(previous Options) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	o.Binary, err = filepath.Abs(cmp.Or(o.Binary, previous.Binary, executable))
	if err != nil {
		return err
	}
	o.ServerCount = cmp.Or(o.ServerCount, previous.ServerCount, 3)
	o.HostCount = cmp.Or(o.HostCount, previous.HostCount, DefaultHostCount)
	if o.MinGatewayCount < 0 || o.MinGatewayCount > maxGatewayCount {
		return errcode.InvalidArgument.Errorf("%d gateways: expected 0 to %d", o.MinGatewayCount, maxGatewayCount)
	}
	o.Store = cmp.Or(o.Store, previous.Store, StoreDirectory)
	o.StoreIP = cmp.Or(o.StoreIP, previous.StoreIP)
	if o.StoreIP != "" && net.ParseIP(o.StoreIP) == nil {
		return errcode.InvalidArgument.Errorf("store IP %q: expected an IP address of this machine", o.StoreIP)
	}
	o.Grace = cmp.Or(o.Grace, previous.Grace)
	o.StoreLatency = cmp.Or(o.StoreLatency, previous.StoreLatency)
	o.CacheSize = cmp.Or(o.CacheSize, previous.CacheSize)
	o.CollectionInterval = cmp.Or(o.CollectionInterval, previous.CollectionInterval)
	if o.ServerArguments == nil {
		o.ServerArguments = previous.ServerArguments
	}
	if o.HostArguments == nil {
		o.HostArguments = previous.HostArguments
	}
	switch {
	case o.ServerCount < 1 || o.ServerCount > maxServerCount || o.HostCount < 1 || o.HostCount > maxHostCount:
		return errcode.InvalidArgument.Errorf("%d servers and %d hosts: expected 1 to %d servers and 1 to %d hosts",
			o.ServerCount, o.HostCount, maxServerCount, maxHostCount)
	case o.Store != StoreDirectory && storeKinds[o.Store].nodeCount == 0:
		return errcode.InvalidArgument.Errorf("store %q: expected %s, %s, %s, %s or %s",
			o.Store, StoreDirectory, StoreGarage, StoreMinIO, StoreMinIO4, StoreLimited)
	case previous.Store != "" &&
		(o.Store != previous.Store || o.ServerCount != previous.ServerCount || o.HostCount < previous.HostCount):
		return errcode.InvalidArgument.Errorf(
			"this cluster has store %s, %d servers and %d hosts, and can only gain hosts; "+
				"use another --dir for a different one",
			previous.Store, previous.ServerCount, previous.HostCount)
	}
	return nil
}
