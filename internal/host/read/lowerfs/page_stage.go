package lowerfs

import "github.com/nuvola-labs/tine/internal/snapshot"

// maxQueuedStepCount is how many directories the names of a task can be ahead of its pages.
const maxQueuedStepCount = 64

// pageStage runs the steps of a task that store pages, in their order. Those take about as long as the task's lookups,
// so with several directories they run on a second goroutine. Its wake-ups add a tenth to the task's CPU time, so a
// busy machine does without it. Only the task's goroutine calls the methods.
type pageStage struct {
	blobs         *snapshot.BlobScanner
	isMachineBusy func() bool
	hasChosenMode bool
	// steps is nil unless the goroutine has started, which closes done at its end.
	steps chan func(*snapshot.BlobScanner)
	done  chan struct{}
}

// submit runs or queues step. hasMoreSteps says that others are sure to follow.
func (s *pageStage) submit(hasMoreSteps bool, step func(*snapshot.BlobScanner)) {
	if hasMoreSteps && !s.hasChosenMode {
		s.hasChosenMode = true
		if !s.isMachineBusy() {
			s.startGoroutine()
		}
	}
	if s.steps == nil {
		step(s.blobs)
	} else {
		s.steps <- step
	}
}

func (s *pageStage) startGoroutine() {
	s.steps = make(chan func(*snapshot.BlobScanner), maxQueuedStepCount)
	s.done = make(chan struct{})
	go func() {
		defer close(s.done)
		for step := range s.steps {
			step(s.blobs)
		}
	}()
}

// close waits for all steps.
func (s *pageStage) close() {
	if s.steps != nil {
		close(s.steps)
		<-s.done
	}
	s.blobs.Close()
}
