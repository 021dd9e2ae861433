package prefetch

import (
	"path"
	"strings"

	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
)

const (
	// ListingCredit is the most listings that one directory earns, by being listed and then used.
	ListingCredit    = 16
	maxListingCredit = 256
	// maxListingDistance is the most listings between that of a directory and a read that counts as following it.
	// A build that lists a thousand directories and later reads in a few does not read what it lists.
	maxListingDistance = 16
)

// listingHistory predicts what a snapshot's jobs do with the directories that they list.
//
// A population hides whether the job still uses the files. So each use earns credit for a number of further listings,
// and the listing after those is left to the job again.
type listingHistory struct {
	count int
	// readCredit is for giving the files their pages, and lookupCredit for giving them dentries.
	readCredit, lookupCredit int
	// readCount is the number of directories that have earned readCredit, with no long gap in that credit.
	readCount int
	// lastCreditedNumber is count when readCredit was last earned or spent.
	lastCreditedNumber int
	// readScope is the path of the smallest directory above all of those. readCredit applies only below it, so that it
	// does not pass to another job that lists another part of the snapshot.
	readScope     string
	searchedNames searchedNames
}

func (h *listingHistory) addListing(directory *lowerfs.Directory, state *directoryState) lowerfs.FileSelection {
	h.count++
	state.listingNumber = h.count
	if h.count-h.lastCreditedNumber > maxListingDistance {
		h.readCount = 0
		h.readCredit = 0
	}
	isAll := h.lookupCredit > 0 || h.hasReadCredit(directory)
	h.lookupCredit = max(h.lookupCredit-1, 0)
	return lowerfs.FileSelection{IsAll: isAll, Names: h.searchedNames.spendCredit()}
}

func (h *listingHistory) hasReadCredit(directory *lowerfs.Directory) bool {
	return h.readCredit > 0 && isWithin(directory.GetPath(), h.readScope)
}

// isWithin reports whether directoryPath is scope or below it. The root's path is "".
func isWithin(directoryPath, scope string) bool {
	return scope == "" || strings.HasPrefix(directoryPath+"/", scope+"/")
}

// extendScope returns the path of the smallest directory that holds both scope and directoryPath.
func extendScope(scope, directoryPath string) string {
	for !isWithin(directoryPath, scope) {
		scope = getParentPath(scope)
	}
	return scope
}

func getParentPath(directoryPath string) string {
	parentPath, _ := path.Split(directoryPath)
	return strings.TrimSuffix(parentPath, "/")
}

func (h *listingHistory) isRecentlyListed(state *directoryState) bool {
	return state.wasListed && h.count-state.listingNumber < maxListingDistance
}

// addLookup follows the lookup of the file name in the directory of state.
func (h *listingHistory) addLookup(state *directoryState, name string) {
	switch {
	case !h.isRecentlyListed(state):
	case state.lookupCount < denseLookupCount:
		h.searchedNames.addLookup(name)
	case state.lookupCount == denseLookupCount:
		h.lookupCredit = min(h.lookupCredit+ListingCredit, maxListingCredit)
	}
}

// addDenseRead follows a read that populates directory. The credit for it grows with the evidence.
func (h *listingHistory) addDenseRead(directory *lowerfs.Directory, state *directoryState) {
	if state.hasEarnedCredit || !h.isRecentlyListed(state) {
		return
	}
	state.hasEarnedCredit = true
	readPath := directory.GetPath()
	if h.readCount == 0 {
		h.readScope = getParentPath(readPath)
	}
	h.readScope = extendScope(h.readScope, readPath)
	h.readCount++
	h.lastCreditedNumber = h.count
	h.readCredit = min(h.readCredit+min(2*h.readCount, ListingCredit), maxListingCredit)
}

// spendReadCredit reports whether there was credit for the listing of directory.
func (h *listingHistory) spendReadCredit(directory *lowerfs.Directory) bool {
	if !h.hasReadCredit(directory) {
		return false
	}
	h.readCredit--
	h.lastCreditedNumber = h.count
	return true
}

// isReadingAll reports whether the evidence is enough to fetch the files around directory before they are listed.
func (h *listingHistory) isReadingAll(directory *lowerfs.Directory) bool {
	return h.readCount >= crawlListingCount && h.hasReadCredit(directory)
}
