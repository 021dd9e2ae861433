package search

import (
	"encoding/binary"
	"iter"
	"math/bits"
)

// A block has an entry for each of its keys that has rows: a byte with the key's position in the block, the length of
// the list as a varint, and the list. That is a rowSet if it is as long as one, and otherwise the gaps as varints.

// rowSet has a bit for each row of a shard.
type rowSet []byte

func newRowSet(rowCount uint32) rowSet { return make(rowSet, (rowCount+7)/8) }

func (s rowSet) add(position uint32) { s[position/8] |= 1 << (position % 8) }

func (s rowSet) has(position uint32) bool { return s[position/8]&(1<<(position%8)) != 0 }

func (s rowSet) addAll(other rowSet) {
	for index := range other {
		s[index] |= other[index]
	}
}

// intersect reports whether any row is left.
func (s rowSet) intersect(other rowSet) bool {
	var remaining byte
	for index := range s {
		s[index] &= other[index]
		remaining |= s[index]
	}
	return remaining != 0
}

func (s rowSet) listPositions() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index, remaining := range s {
			for ; remaining != 0; remaining &= remaining - 1 {
				if !yield(uint32(index*8 + bits.TrailingZeros8(remaining))) {
					return
				}
			}
		}
	}
}

// shardEncoder inverts the keys of consecutive rows. It reuses its memory for the next shard.
type shardEncoder struct {
	// keys has those of every row, and rowEnds the end of each row in it.
	keys, rowEnds []uint32
	listEnds      [keyCount + 1]uint32
	positions     []uint16
	encoded, list []byte
}

// encodeBlocks returns the blocks of the rows since its last call. They are valid until its next call.
func (e *shardEncoder) encodeBlocks() (blocks [][]byte) {
	clear(e.listEnds[:])
	for _, key := range e.keys {
		e.listEnds[key+1]++
	}
	for key := range keyCount {
		e.listEnds[key+1] += e.listEnds[key]
	}
	e.positions = append(e.positions[:0], make([]uint16, len(e.keys))...)
	var start uint32
	for position, end := range e.rowEnds {
		for _, key := range e.keys[start:end] {
			e.positions[e.listEnds[key]] = uint16(position)
			e.listEnds[key]++
		}
		start = end
	}
	start = 0
	e.encoded = e.encoded[:0]
	for block := range blockCount {
		blockStart := len(e.encoded)
		for slot, end := range e.listEnds[block*keysPerBlock:][:keysPerBlock] {
			if end > start {
				e.encodeList(e.positions[start:end])
				e.encoded = binary.AppendUvarint(append(e.encoded, byte(slot)), uint64(len(e.list)))
				e.encoded = append(e.encoded, e.list...)
			}
			start = end
		}
		blocks = append(blocks, e.encoded[blockStart:])
	}
	e.keys = e.keys[:0]
	e.rowEnds = e.rowEnds[:0]
	return blocks
}

func (e *shardEncoder) encodeList(positions []uint16) {
	setBytes := (len(e.rowEnds) + 7) / 8
	e.list = e.list[:0]
	if len(positions) < setBytes {
		var previous uint16
		for _, position := range positions {
			e.list = binary.AppendUvarint(e.list, uint64(position-previous))
			previous = position
		}
		if len(e.list) < setBytes {
			return
		}
	}
	e.list = append(e.list[:0], make([]byte, setBytes)...)
	for _, position := range positions {
		rowSet(e.list).add(uint32(position))
	}
}

// readList returns the rows of part that have key.
func (x *index) readList(part *shard, key uint32) (rowSet, error) {
	rows := newRowSet(part.RowCount)
	var start uint32
	number := key / keysPerBlock
	if number > 0 {
		start = part.BlockEnds[number-1]
	}
	if start == part.BlockEnds[number] {
		return rows, nil
	}
	block, err := x.readRecord(part.Offset+int64(start), part.BlockEnds[number]-start)
	for len(block) > 0 {
		length, width := binary.Uvarint(block[1:])
		list := block[1+width:][:length]
		if block[0] != byte(key%keysPerBlock) {
			block = block[1+width+len(list):]
			continue
		}
		if len(list) == len(rows) {
			return list, nil
		}
		for position := uint32(0); len(list) > 0; {
			gap, width := binary.Uvarint(list)
			position += uint32(gap)
			rows.add(position)
			list = list[width:]
		}
		break
	}
	return rows, err
}

// selectByTerms returns the rows of part that have all keys of any term, or any of the flags in alternatives.
func (x *index) selectByTerms(part *shard, terms [][]uint32, alternatives flags) (rowSet, error) {
	selected := newRowSet(part.RowCount)
	for _, key := range alternatives.appendKeys(nil) {
		rows, err := x.readList(part, key)
		if err != nil {
			return nil, err
		}
		selected.addAll(rows)
	}
	for _, keys := range terms {
		var matching rowSet
		for _, key := range keys {
			rows, err := x.readList(part, key)
			if err != nil {
				return nil, err
			}
			if matching == nil {
				matching = rows
			}
			if !matching.intersect(rows) {
				break
			}
		}
		selected.addAll(matching)
	}
	return selected, nil
}

// selectMatches returns the rows of part that have the trigrams of query, which has content or path.
func (x *index) selectMatches(part *shard, query *compiledQuery) (rowSet, error) {
	if query.content == nil {
		return x.selectByTerms(part, query.path, 0)
	}
	selected, err := x.selectByTerms(part, query.content, query.anyContent)
	if err != nil || query.path == nil {
		return selected, err
	}
	named, err := x.selectByTerms(part, query.path, 0)
	if err != nil {
		return nil, err
	}
	selected.intersect(named)
	return selected, nil
}
