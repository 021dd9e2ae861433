package treegen

import (
	"encoding/binary"
	"slices"
	"strconv"
)

// The constants set how well the text compresses. They are calibrated against real source trees.
const (
	identifierCount        = 63
	packageIdentifierCount = 255
	// repeatProbability is the chance that the next statements repeat earlier ones of the same file.
	repeatProbability  = 0.08
	maxRepeatLength    = 4
	licenseProbability = 0.6
)

var licenseLines = []string{
	"Copyright The Example Authors. All rights reserved.\n",
	"This file is governed by the license in the LICENSE file at the root of this repository.\n",
	"It comes without warranty of any kind, express or implied.\n\n",
}

// AppendContent appends the file's Size bytes to buffer. A symlink's content is its target.
func (f File) AppendContent(buffer []byte) []byte {
	if f.Target != "" {
		return append(buffer, f.Target...)
	}
	r := newRandom(f.contentSeed)
	end := len(buffer) + f.Size
	buffer = slices.Grow(buffer, f.Size)
	if f.language == nil {
		for len(buffer) < end {
			buffer = binary.LittleEndian.AppendUint64(buffer, r.drawUint64())
		}
		return buffer[:end]
	}
	if r.drawChance(licenseProbability) {
		for _, line := range licenseLines {
			buffer = append(append(buffer, f.language.comment...), line...)
		}
	}
	generator := textGenerator{random: r, language: f.language, packageSeed: f.packageSeed}
	return generator.appendText(buffer, end)
}

// textGenerator writes statements whose identifiers recur within a file and, less often, within its package.
type textGenerator struct {
	random      random
	language    *language
	packageSeed uint64
	// identifiers locates each identifier's first use in the text; an empty span is not drawn yet.
	identifiers [identifierCount]struct{ start, end int }
}

// appendText extends text to end bytes, of which the last is a newline.
func (g *textGenerator) appendText(text []byte, end int) []byte {
	r := &g.random
	starts := make([]int, 0, 128)
	for len(text) < end {
		starts = append(starts, len(text))
		if len(starts) > maxRepeatLength && r.drawChance(repeatProbability) {
			last := len(starts) - 1 - r.drawSkewedIndex(len(starts)-maxRepeatLength)
			text = append(text, text[starts[last-1-r.drawIndex(maxRepeatLength)]:starts[last]]...)
			continue
		}
		// Each statement retires one identifier, as scopes end in real code.
		g.identifiers[r.drawIndex(identifierCount)].end = 0
		text = g.appendStatement(text, drawSkewedElement(r, g.language.templates))
	}
	if len(starts) > 0 {
		text[end-1] = '\n'
	}
	return text[:end]
}

func (g *textGenerator) appendStatement(text []byte, template string) []byte {
	for index := range len(template) {
		switch character := template[index]; {
		case character == '$':
			text = g.appendRecurringIdentifier(text)
		case character == '~':
			text = g.appendProse(text)
		case character == '#' && template[index+1] != ' ' && template[index+1] != 'i':
			text = strconv.AppendInt(text, int64(g.random.drawSkewedIndex(65535)), 10)
		default:
			text = append(text, character)
		}
	}
	return text
}

func (g *textGenerator) appendRecurringIdentifier(text []byte) []byte {
	r := &g.random
	span := &g.identifiers[min(r.drawIndex(identifierCount), r.drawIndex(identifierCount))]
	if span.end != 0 {
		return append(text, text[span.start:span.end]...)
	}
	source := newRandom(g.packageSeed, uint64(r.drawSkewedIndex(packageIdentifierCount)))
	if r.drawIndex(2) == 0 {
		source = random(r.drawUint64())
	}
	span.start = len(text)
	text = appendIdentifier(text, &source, g.language.separator)
	span.end = len(text)
	return text
}

func (g *textGenerator) appendProse(text []byte) []byte {
	r := &g.random
	for range 3 + r.drawIndex(7) {
		switch r.drawIndex(8) {
		case 0, 1:
			text = g.appendRecurringIdentifier(text)
		case 2, 3:
			text = append(text, drawSkewedElement(r, getWords()[:1023])...)
		default:
			text = append(text, drawSkewedElement(r, stopWords)...)
		}
		text = append(text, ' ')
	}
	return text[:len(text)-1]
}
