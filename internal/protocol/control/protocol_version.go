package control

import (
	"net/http"
	"strconv"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// The servers are upgraded before the hosts. They have no fallback for an older host: they serve it as it is, or
// reject each of its calls. A change that such a host cannot follow raises protocolVersion, and a release that relies
// on the change raises minProtocolVersion.
const (
	// protocolVersion is the value of ProtocolVersionHeader.
	protocolVersion    = 5
	minProtocolVersion = 3
	// bundleProtocolVersion is the first whose hosts read bundles. The catalog rejects older ones once it has bundles.
	bundleProtocolVersion = 5
	// minRelease is the first release with minProtocolVersion.
	minRelease = "0.3.0"
)

// readProtocolVersion returns the version of the sender of a request. Version 3 has no ProtocolVersionHeader, and is
// the first with a CatalogVersionHeader.
func readProtocolVersion(header http.Header) uint64 {
	version, err := strconv.ParseUint(header.Get(ProtocolVersionHeader), 10, 32)
	if err != nil && header.Get(CatalogVersionHeader) != "" {
		return 3
	}
	return version
}

// CheckProtocolVersion returns an errcode.Unsupported error if header is that of a host that is too old.
func CheckProtocolVersion(hostName string, header http.Header) error {
	if readProtocolVersion(header) < minProtocolVersion {
		return errcode.Unsupported.Errorf(
			"host %q runs a release before %s, which these servers do not serve; upgrade it", hostName, minRelease)
	}
	return nil
}

// CanReadBundles reports whether header is that of a host which finds a pack in its bundle.
func CanReadBundles(header http.Header) bool {
	return readProtocolVersion(header) >= bundleProtocolVersion
}
