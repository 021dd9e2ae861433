package gitindex

import "encoding/binary"

// An EWAH bitmap is a series of marker words, each followed by its literal words. From its lowest bit up, a marker has
// a bit, the number of words that repeat that bit, and the number of literal words.
const (
	literalCountShift = 33
	bitmapHeaderSize  = 8
	// maxBitmapWordCount covers the entries of the largest index.
	maxBitmapWordCount = maxIndexSize / 64 / 64
)

// appendBitmap appends a bitmap made of one marker word and literal words.
func appendBitmap(buffer []byte, bits []bool) []byte {
	words := make([]uint64, 1+(len(bits)+63)/64)
	words[0] = uint64(len(words)-1) << literalCountShift
	for index, isSet := range bits {
		if isSet {
			words[1+index/64] |= 1 << (index % 64)
		}
	}
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(len(bits))), uint32(len(words)))
	for _, word := range words {
		buffer = binary.BigEndian.AppendUint64(buffer, word)
	}
	return binary.BigEndian.AppendUint32(buffer, 0) // the position of the last marker word
}

// parseBitmap returns the uncompressed words of the bitmap at the start of data.
func parseBitmap(data []byte) (words []uint64, err error) {
	if len(data) < bitmapHeaderSize {
		return nil, ErrUnsupported
	}
	size := 8 * int(binary.BigEndian.Uint32(data[4:]))
	if size > len(data)-bitmapHeaderSize {
		return nil, ErrUnsupported
	}
	for data = data[bitmapHeaderSize:][:size]; len(data) > 0; {
		marker := binary.BigEndian.Uint64(data)
		data = data[8:]
		runLength := int(uint32(marker >> 1))
		literalCount := int(marker >> literalCountShift)
		if 8*literalCount > len(data) || len(words)+runLength+literalCount > maxBitmapWordCount {
			return nil, ErrUnsupported
		}
		for range runLength {
			words = append(words, -(marker & 1))
		}
		for range literalCount {
			words = append(words, binary.BigEndian.Uint64(data))
			data = data[8:]
		}
	}
	return words, nil
}

// skipBitmap returns what follows the bitmap at the start of data, or nil if that is incomplete.
func skipBitmap(data []byte) []byte {
	if len(data) < bitmapHeaderSize {
		return nil
	}
	const trailerSize = 4
	size := bitmapHeaderSize + 8*int(binary.BigEndian.Uint32(data[4:])) + trailerSize
	return data[min(size, len(data)):]
}

// hasBit takes the result of parseBitmap.
func hasBit(words []uint64, position int) bool {
	return position/64 < len(words) && words[position/64]>>(position%64)&1 != 0
}
