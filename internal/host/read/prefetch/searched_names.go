package prefetch

import "slices"

const maxSearchedNameCount = 8

// searchedNames learns the names that jobs look up in one listed directory after another, such as Kconfig or
// package.json. The least recently looked up is first. The zero value is empty.
type searchedNames []searchedName

type searchedName struct {
	name string
	// credit is the number of listings that will give the name a dentry, which hides whether a job still looks it up.
	// Each lookup sets it to nextCredit, and doubles that.
	credit, nextCredit int
}

func (s *searchedNames) addLookup(name string) {
	added := searchedName{name: name}
	index := slices.IndexFunc(*s, func(known searchedName) bool { return known.name == name })
	if index >= 0 {
		added = (*s)[index]
		*s = slices.Delete(*s, index, index+1)
	} else if len(*s) == maxSearchedNameCount {
		*s = slices.Delete(*s, 0, 1)
	}
	added.credit = added.nextCredit
	added.nextCredit = min(2*added.nextCredit+2, maxListingCredit)
	*s = append(*s, added)
}

// spendCredit returns the names for one listing, sorted.
func (s searchedNames) spendCredit() (names []string) {
	for index := range s {
		if s[index].credit > 0 {
			s[index].credit--
			names = append(names, s[index].name)
		}
	}
	slices.Sort(names)
	return names
}
