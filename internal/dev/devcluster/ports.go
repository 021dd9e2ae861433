package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// sharedDirectory holds what all local clusters of a machine have to agree on.
	sharedDirectory = "/run/tine-dev"
	firstPort       = 20000
	lastPort        = 65535
	maxPortAttempts = 5000
)

// reserveAddresses returns count free loopback addresses for the cluster in clusterDirectory.
//
// A stopped node must find its port free again. So ports lie outside the ephemeral range, from which any connection
// could take them, and each has a reservation, which holds until clusterDirectory is deleted.
func reserveAddresses(ctx context.Context, clusterDirectory string, count int) ([]string, error) {
	registry := filepath.Join(sharedDirectory, "ports")
	lock, err := lockDirectory(ctx, registry)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	firstEphemeral, lastEphemeral, err := readEphemeralRange()
	if err != nil {
		return nil, err
	}
	if err := removeStaleReservations(registry); err != nil {
		return nil, err
	}
	record, err := encodeReservation(clusterDirectory)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for attempt := 0; len(addresses) < count; attempt++ {
		if attempt == count*10+maxPortAttempts {
			return nil, errcode.LimitExceeded.Errorf("found %d of %d free ports outside the ephemeral range %d-%d; "+
				"delete unused clusters, which the files in %s name",
				len(addresses), count, firstEphemeral, lastEphemeral, registry)
		}
		port := firstPort + rand.IntN(lastPort-firstPort+1)
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
		path := filepath.Join(registry, strconv.Itoa(port))
		if firstEphemeral <= port && port <= lastEphemeral {
			continue
		}
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) || !isAddressFree(address) {
			continue
		}
		if err := os.WriteFile(path, record, 0o644); err != nil {
			return nil, fmt.Errorf("reserve port %d: %w", port, err)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

func readEphemeralRange() (first, last int, err error) {
	content, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if err == nil {
		_, err = fmt.Sscan(string(content), &first, &last)
	}
	if err != nil {
		return 0, 0, fmt.Errorf("read the ephemeral port range: %w", err)
	}
	return first, last, nil
}

func isAddressFree(address string) bool {
	listener, err := net.Listen("tcp", address)
	return err == nil && listener.Close() == nil
}
