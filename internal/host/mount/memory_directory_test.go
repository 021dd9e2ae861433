package mount

import (
	"io/fs"
	"maps"
	"slices"
	"sync"
)

// crashKind is what a crash leaves of the writes that were not flushed.
type crashKind string

const (
	keepsAll   crashKind = "process"
	keepsNone  crashKind = "power loss"
	keepsNames crashKind = "torn files"
	keepsSizes crashKind = "zeros"
	keepsData  crashKind = "old names"
)

var crashKinds = []crashKind{keepsAll, keepsNone, keepsNames, keepsSizes, keepsData}

type memoryFile struct{ data, flushed []byte }

func (f *memoryFile) getSurvivingData(kind crashKind) []byte {
	switch {
	case kind == keepsData:
		return f.data
	case kind == keepsNone || slices.Equal(f.data, f.flushed):
		return f.flushed
	case kind == keepsSizes:
		data := make([]byte, len(f.data))
		copy(data, f.flushed)
		return data
	default:
		return f.data[:min((len(f.flushed)+len(f.data))/2, len(f.data))]
	}
}

// memoryDirectory is a record.Directory that crashes after a chosen write. It then fails every call until reset.
type memoryDirectory struct {
	mutex               sync.Mutex
	files, flushedFiles map[string]*memoryFile
	// remainingCount is the number of writes until the crash, or negative if none is scheduled.
	remainingCount int
	onCrash        func()
}

func newMemoryDirectory() *memoryDirectory {
	return &memoryDirectory{files: map[string]*memoryFile{}, flushedFiles: map[string]*memoryFile{}, remainingCount: -1}
}

func (d *memoryDirectory) scheduleCrash(writeCount int, onCrash func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.remainingCount = writeCount
	d.onCrash = onCrash
}

// reset returns the directory that the next worker finds after a crash of that kind.
func (d *memoryDirectory) reset(kind crashKind) *memoryDirectory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.remainingCount = 0
	next := newMemoryDirectory()
	next.files = maps.Clone(d.files)
	next.flushedFiles = maps.Clone(d.flushedFiles)
	if kind == keepsAll {
		return next
	}
	if kind == keepsNone || kind == keepsData {
		next.files = next.flushedFiles
	}
	for name, file := range next.files {
		data := file.getSurvivingData(kind)
		next.files[name] = &memoryFile{data: data, flushed: data}
	}
	next.flushedFiles = maps.Clone(next.files)
	return next
}

// write runs change with the file name, which is nil if it is missing and mayCreate is false.
func (d *memoryDirectory) write(name string, mayCreate bool, change func(file *memoryFile)) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.remainingCount == 0 {
		return errInjected
	} else if name != "" && d.files[name] == nil {
		if !mayCreate {
			return fs.ErrNotExist
		}
		d.files[name] = &memoryFile{}
	}
	change(d.files[name])
	d.remainingCount--
	if d.remainingCount == 0 {
		d.onCrash()
	}
	return nil
}

func (d *memoryDirectory) List() ([]string, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Sorted(maps.Keys(d.files)), nil
}

func (d *memoryDirectory) Read(name string) ([]byte, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if file := d.files[name]; file != nil {
		return file.data, nil
	}
	return nil, fs.ErrNotExist
}

func (d *memoryDirectory) Append(name string, data []byte) error {
	return d.write(name, true, func(file *memoryFile) { file.data = slices.Concat(file.data, data) })
}

func (d *memoryDirectory) Overwrite(name string, data []byte) error {
	return d.write(name, true, func(file *memoryFile) { file.data = data })
}

func (d *memoryDirectory) Replace(name string, data []byte) error {
	return d.write("", false, func(*memoryFile) {
		d.files[name] = &memoryFile{data: data, flushed: data}
		d.flushedFiles = maps.Clone(d.files)
	})
}

func (d *memoryDirectory) Rename(oldName, newName string) error {
	return d.write(oldName, false, func(file *memoryFile) {
		delete(d.files, oldName)
		d.files[newName] = file
	})
}

func (d *memoryDirectory) Remove(name string) error {
	return d.write(name, false, func(*memoryFile) { delete(d.files, name) })
}

func (d *memoryDirectory) Flush(name string) error {
	return d.write(name, false, func(file *memoryFile) { file.flushed = file.data })
}

func (d *memoryDirectory) FlushNames() error {
	return d.write("", false, func(*memoryFile) { d.flushedFiles = maps.Clone(d.files) })
}
