package treegen

import (
	"math"
	"math/bits"
)

// random is a SplitMix64 generator. Its output is fixed here, not by a library,
// because machines with different builds must generate the same tree.
type random uint64

// newRandom returns an independent generator for each distinct list of keys.
func newRandom(keys ...uint64) random {
	var r random
	for _, key := range keys {
		r ^= random(key)
		r = random(r.drawUint64())
	}
	return r
}

func (r *random) drawUint64() uint64 {
	*r += 0x9e3779b97f4a7c15
	z := uint64(*r)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// drawIndex returns a uniform value in [0, count).
func (r *random) drawIndex(count int) int {
	high, _ := bits.Mul64(r.drawUint64(), uint64(count))
	return int(high)
}

// drawSkewedIndex returns a value in [0, count) whose probability falls by about half each time the value doubles.
func (r *random) drawSkewedIndex(count int) int {
	octave := r.drawIndex(bits.Len(uint(count)))
	return (1<<octave - 1 + r.drawIndex(1<<octave)) % count
}

// drawFraction returns a uniform value in (0, 1].
func (r *random) drawFraction() float64 { return float64(r.drawUint64()>>11+1) / (1 << 53) }

func (r *random) drawChance(probability float64) bool { return r.drawFraction() <= probability }

func (r *random) drawLogNormal(median, sigma float64) int {
	normal := math.Sqrt(-2*math.Log(r.drawFraction())) * math.Cos(2*math.Pi*r.drawFraction())
	return int(median * math.Exp(sigma*normal))
}

// drawPareto returns a value in [minimum, maximum] that exceeds x with probability (minimum/x)^shape.
func (r *random) drawPareto(minimum, maximum int, shape float64) int {
	return int(min(float64(minimum)*math.Pow(r.drawFraction(), -1/shape), float64(maximum)))
}

func drawElement[T any](r *random, elements []T) T { return elements[r.drawIndex(len(elements))] }

func drawSkewedElement[T any](r *random, elements []T) T {
	return elements[r.drawSkewedIndex(len(elements))]
}
