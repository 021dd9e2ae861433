package capture

// locationSet is a multiset of the locations of one inode. Nearly all inodes have one, which needs no map.
// A hard link can have 65,000, so no operation may take time in proportion to them. The zero value is empty.
type locationSet struct {
	// first has no node if it is unused, although others may not be empty.
	first  location
	others map[location]int
}

func (s *locationSet) add(added location) {
	if s.first.node == nil {
		s.first = added
		return
	}
	if s.others == nil {
		s.others = map[location]int{}
	}
	s.others[added]++
}

// remove takes one occurrence of removed out, and reports whether another is left.
func (s *locationSet) remove(removed location) (isLeft bool) {
	switch count := s.others[removed]; {
	case count > 1:
		s.others[removed]--
	case count == 1:
		delete(s.others, removed)
	case s.first == removed:
		s.first = location{}
	}
	return s.first == removed || s.others[removed] > 0
}

func (s *locationSet) countDistinct() int {
	if s.first.node == nil || s.others[s.first] > 0 {
		return len(s.others)
	}
	return len(s.others) + 1
}

// listAll is an iter.Seq.
func (s *locationSet) listAll(yield func(location) bool) {
	if s.first.node != nil && !yield(s.first) {
		return
	}
	for other := range s.others {
		if !yield(other) {
			return
		}
	}
}
