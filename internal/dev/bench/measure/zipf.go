package measure

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Zipf draws indexes with probability proportional to 1/rank^exponent. Ranks are a seeded permutation of the indexes.
// Unlike rand.Zipf it accepts exponents of 1 and below, which is where popularity is usually found.
type Zipf struct {
	indexByRank       []int
	cumulativeWeights []float64
}

// NewZipf returns the distribution over [0, count). count must be positive.
func NewZipf(seed uint64, count int, exponent float64) *Zipf {
	z := &Zipf{rand.New(rand.NewPCG(seed, 2)).Perm(count), make([]float64, count)}
	total := 0.0
	for rank := range count {
		total += math.Pow(float64(rank+1), -exponent)
		z.cumulativeWeights[rank] = total
	}
	return z
}

// DrawIndex maps a uniform random value to an index.
func (z *Zipf) DrawIndex(uniform uint64) int {
	weight := float64(uniform>>11) / (1 << 53) * z.cumulativeWeights[len(z.cumulativeWeights)-1]
	rank, _ := slices.BinarySearch(z.cumulativeWeights, weight)
	return z.indexByRank[rank]
}
