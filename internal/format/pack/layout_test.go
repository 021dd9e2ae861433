package pack

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/dict"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/object"
)

var treeFlag = flag.String("tree", "", "directory for BenchmarkLayout (default: Go's source)")

// packageBytes makes a package of each largest subtree with at most that many bytes, and of the files between those.
const packageBytes = 1 << 20

type sampleFile struct {
	data                   []byte
	directory, packagePath string
}

// loadSample returns the single-blob files below root, in path order.
func loadSample(b *testing.B, root string) (files []sampleFile) {
	subtreeBytes := map[string]int{}
	require.NoError(b, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if len(data) > 0 && len(data) <= object.MaxChunkSize {
			files = append(files, sampleFile{data: data, directory: filepath.Dir(path)})
			for ancestor := filepath.Dir(path); len(ancestor) >= len(root); ancestor = filepath.Dir(ancestor) {
				subtreeBytes[ancestor] += len(data)
			}
		}
		return err
	}))
	for index := range files {
		top := files[index].directory
		for top != root && subtreeBytes[filepath.Dir(top)] <= packageBytes {
			top = filepath.Dir(top)
		}
		files[index].packagePath = top
	}
	return files
}

type sampleFrame struct {
	data         []byte
	packagePaths map[string]bool
}

// splitFrames ends frames as package snapshot does: after minBytes where a directory ends, and after maxBytes anywhere.
func splitFrames(files []sampleFile, minBytes, maxBytes int) (frames []sampleFrame) {
	open := sampleFrame{packagePaths: map[string]bool{}}
	for index, file := range files {
		open.data = append(open.data, file.data...)
		open.packagePaths[file.packagePath] = true
		isLast := index+1 == len(files)
		if isLast || len(open.data) >= maxBytes ||
			(len(open.data) >= minBytes && !strings.HasPrefix(files[index+1].directory+"/", file.directory+"/")) {
			frames = append(frames, open)
			open = sampleFrame{packagePaths: map[string]bool{}}
		}
	}
	return frames
}

func measureCPU(b *testing.B, run func()) time.Duration {
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	run()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() - before.Utime.Nano())
}

func measureLayout(
	b *testing.B,
	frames []sampleFrame,
	level zstd.EncoderLevel,
	encoderOptions []zstd.EOption,
	decoderOptions []zstd.DOption,
) {
	encoder, err := zstd.NewWriter(nil, append(encoderOptions, zstd.WithEncoderLevel(level), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(512<<10), zstd.WithEncoderConcurrency(1))...)
	require.NoError(b, err)
	decoder, err := zstd.NewReader(nil, decoderOptions...)
	require.NoError(b, err)
	defer decoder.Close()
	var rawBytes, storedBytes, fetchedBytes, decodedBytes int
	var encodeTime, decodeTime time.Duration
	packages := map[string]bool{}
	stored := make([][]byte, len(frames))
	buffer := make([]byte, 0, MaxFrameSize)
	for b.Loop() {
		encodeTime += measureCPU(b, func() {
			for index, frame := range frames {
				stored[index] = encoder.EncodeAll(frame.data, stored[index][:0])
			}
		})
		decodeTime += measureCPU(b, func() {
			for _, frame := range stored {
				_, err := decoder.DecodeAll(frame, buffer)
				require.NoError(b, err)
			}
		})
	}
	for index, frame := range frames {
		size := 1 + min(len(stored[index]), len(frame.data))
		rawBytes += len(frame.data)
		storedBytes += size
		for name := range frame.packagePaths {
			packages[name] = true
			fetchedBytes += size
			decodedBytes += len(frame.data)
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(storedBytes)/1e6, "stored-MB")
	b.ReportMetric(float64(fetchedBytes)/1e3/float64(len(packages)), "fetched-KB/package")
	b.ReportMetric(float64(decodedBytes)/1e3/float64(len(packages)), "decoded-KB/package")
	b.ReportMetric(float64(rawBytes*b.N)/1e6/encodeTime.Seconds(), "encode-MB/s")
	b.ReportMetric(float64(rawBytes*b.N)/1e6/decodeTime.Seconds(), "decode-MB/s")
}

// BenchmarkLayout compares units and levels of compression on a tree's small files.
func BenchmarkLayout(b *testing.B) {
	root := *treeFlag
	if root == "" {
		goRoot, err := exec.CommandContext(b.Context(), "go", "env", "GOROOT").Output()
		require.NoError(b, err)
		root = filepath.Join(strings.TrimSpace(string(goRoot)), "src")
	}
	root, err := filepath.Abs(root)
	require.NoError(b, err)
	files := loadSample(b, root)
	for _, kilobytes := range [][2]int{
		{0, 0}, {8, 32}, {16, 64}, {0, 128}, {8, 128}, {16, 128}, {48, 128}, {128, 256}, {512, 1024},
	} {
		frames := splitFrames(files, kilobytes[0]<<10, kilobytes[1]<<10)
		for level := zstd.SpeedFastest; level <= zstd.SpeedBetterCompression; level++ {
			b.Run(fmt.Sprintf("frames-%d-%d/%s", kilobytes[0], kilobytes[1], level), func(b *testing.B) {
				measureLayout(b, frames, level, nil, nil)
			})
		}
	}
	b.Run("dictionary", func(b *testing.B) {
		var samples [][]byte
		for index := 0; index < len(files); index += len(files)/1000 + 1 {
			samples = append(samples, files[index].data[:min(len(files[index].data), 16<<10)])
		}
		trained, err := dict.BuildZstdDict(samples, dict.Options{
			MaxDictSize: 110 << 10,
			HashBytes:   6,
			ZstdLevel:   zstd.SpeedDefault,
		})
		require.NoError(b, err)
		for _, kilobytes := range [][2]int{{0, 0}, {48, 128}} {
			b.Run(fmt.Sprintf("frames-%d-%d", kilobytes[0], kilobytes[1]), func(b *testing.B) {
				measureLayout(b, splitFrames(files, kilobytes[0]<<10, kilobytes[1]<<10), zstd.SpeedDefault,
					[]zstd.EOption{zstd.WithEncoderDict(trained)}, []zstd.DOption{zstd.WithDecoderDicts(trained)})
			})
		}
	})
}
