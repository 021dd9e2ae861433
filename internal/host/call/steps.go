package call

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"
)

// Steps adds up the time of a call by the names of its steps, which may overlap. The zero value is ready for concurrent
// use.
type Steps struct {
	mutex sync.Mutex
	// totals are in the order in which each first ended.
	totals []stepTotal
}

type stepTotal struct {
	name     string
	duration time.Duration
}

// Add adds duration to the step name.
func (s *Steps) Add(name string, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.totals, func(total stepTotal) bool { return total.name == name }); index >= 0 {
		s.totals[index].duration += duration
	} else {
		s.totals = append(s.totals, stepTotal{name, duration})
	}
}

// Start returns the function that ends the step name.
func (s *Steps) Start(name string) (end func()) {
	startTime := time.Now()
	return func() { s.Add(name, time.Since(startTime)) }
}

// List yields the name and the total of each step. The loop must not call s.
func (s *Steps) List() iter.Seq2[string, time.Duration] {
	return func(yield func(string, time.Duration) bool) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, total := range s.totals {
			if !yield(total.name, total.duration) {
				return
			}
		}
	}
}

// String returns text such as "capture=2ms build=1.5s".
func (s *Steps) String() string {
	var pairs []string
	for name, duration := range s.List() {
		pairs = append(pairs, fmt.Sprint(name, "=", duration.Round(time.Millisecond)))
	}
	return strings.Join(pairs, " ")
}
