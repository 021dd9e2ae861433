package exclude

// FilePattern is one pattern in gitignore syntax, as .gitattributes uses it: the match of a directory says nothing
// about the files below it.
type FilePattern struct{ components []glob }

// ParseFilePattern reports false for a pattern that is malformed or negated, or that matches only directories.
func ParseFilePattern(text string) (FilePattern, bool) {
	parsed, err := parseRule(text)
	return FilePattern{parsed.components}, err == nil && !parsed.negated && !parsed.directoryOnly
}

// GetSize returns about how many bytes of memory p refers to.
func (p FilePattern) GetSize() int {
	const sliceHeaderSize = 24
	size := sliceHeaderSize * cap(p.components)
	for _, component := range p.components {
		size += cap(component)
	}
	return size
}

// MatchPath matches the components of a path that is relative to the directory of the pattern's file.
func (p FilePattern) MatchPath(names []string) bool {
	var componentIndex, nameIndex, wildcardEnd int
	wildcardIndex := -1
	for nameIndex < len(names) {
		hasComponent := componentIndex < len(p.components)
		switch {
		case hasComponent && p.components[componentIndex] == nil:
			wildcardIndex = componentIndex
			wildcardEnd = nameIndex
			componentIndex++
		case hasComponent && p.components[componentIndex].matchName(names[nameIndex]):
			componentIndex++
			nameIndex++
		case wildcardIndex >= 0:
			wildcardEnd++
			componentIndex = wildcardIndex + 1
			nameIndex = wildcardEnd
		default:
			return false
		}
	}
	return componentIndex == len(p.components)
}
