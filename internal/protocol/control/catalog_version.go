package control

import (
	"net/http"
	"strconv"
	"strings"
)

// CatalogVersion identifies a state of the catalog. A leader whose CommandIndex is below one that any leader has
// reported lacks acknowledged commands, or precedes a restore.
type CatalogVersion struct {
	Generation   uint64 `json:"generation"`
	CommandIndex uint64 `json:"command_index"`
}

// ReadCatalogVersion returns the version in header. It is zero if the header is missing or malformed.
func ReadCatalogVersion(header http.Header) CatalogVersion {
	generationText, indexText, _ := strings.Cut(header.Get(CatalogVersionHeader), " ")
	generation, generationErr := strconv.ParseUint(generationText, 10, 64)
	index, indexErr := strconv.ParseUint(indexText, 10, 64)
	if generationErr != nil || indexErr != nil {
		return CatalogVersion{}
	}
	return CatalogVersion{Generation: generation, CommandIndex: index}
}

// WriteHeader reverses ReadCatalogVersion.
func (v CatalogVersion) WriteHeader(header http.Header) {
	header.Set(CatalogVersionHeader, strconv.FormatUint(v.Generation, 10)+" "+strconv.FormatUint(v.CommandIndex, 10))
}

// GetCatalogVersion returns the highest version that the client has seen.
func (c *Client) GetCatalogVersion() CatalogVersion { return c.GetState().CatalogVersion }

func (c *Client) recordCatalogVersion(header http.Header) {
	version := ReadCatalogVersion(header)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if version.CommandIndex > c.state.CatalogVersion.CommandIndex {
		c.state.CatalogVersion = version
		c.signalStateChange()
	}
}
