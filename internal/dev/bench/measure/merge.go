package measure

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	samplesVersion = 1
	// maxSamplesBytes bounds a decompressed samples file: about 80M samples.
	maxSamplesBytes = 1 << 30
	// maxStart is a year in milliseconds.
	maxStart = 365 * 24 * 3600 * 1000
)

type samplesFile struct {
	Version int     `json:"version"`
	Report  *Report `json:"report"`
}

// WriteSamples writes the whole report as gzip-compressed JSON, at about 4 bytes a sample.
func (r *Report) WriteSamples(output io.Writer) error {
	compressor := gzip.NewWriter(output)
	if err := json.NewEncoder(compressor).Encode(samplesFile{samplesVersion, r}); err != nil {
		return err
	}
	return compressor.Close()
}

// ReadSamples is the inverse of WriteSamples.
func ReadSamples(input io.Reader) (*Report, error) {
	var file samplesFile
	decompressor, err := gzip.NewReader(input)
	if err == nil {
		err = json.NewDecoder(io.LimitReader(decompressor, maxSamplesBytes)).Decode(&file)
	}
	if err != nil {
		return nil, errcode.InvalidArgument.Errorf("not a file that `tine bench --samples` wrote: %w", err)
	}
	if file.Version != samplesVersion || file.Report == nil {
		return nil, errcode.Unsupported.Errorf(
			"samples have version %d, and this build reads version %d", file.Version, samplesVersion,
		)
	}
	for index, series := range file.Report.Series {
		if series == nil || len(series.StartMilliseconds) != len(series.LatencyMicroseconds) ||
			slices.ContainsFunc(series.StartMilliseconds, func(start int64) bool {
				return start < -maxStart || start > maxStart
			}) ||
			slices.ContainsFunc(series.FailedIndexes, func(i int) bool {
				return i < 0 || i >= len(series.StartMilliseconds)
			}) {
			return nil, errcode.Corrupt.Errorf(
				"series %d has columns of different lengths or values out of range", index,
			)
		}
	}
	return file.Report, nil
}

// Merge combines the reports of the shards of one run. A missing shard is noted; a repeated or foreign one is an error.
func Merge(reports []*Report) (*Report, error) {
	first := reports[0]
	merged := &Report{
		Scenario:   first.Scenario,
		Parameters: first.Parameters,
		Origin:     first.Origin,
		Timeout:    first.Timeout,
	}
	for _, report := range reports {
		if report.Scenario != first.Scenario || !maps.Equal(report.Parameters, first.Parameters) {
			return nil, errcode.InvalidArgument.Errorf("samples of %s %v and of %s %v are not from one run",
				first.Scenario, first.Parameters, report.Scenario, report.Parameters)
		}
		for _, shard := range report.Shards {
			if slices.Contains(merged.Shards, shard) {
				return nil, errcode.InvalidArgument.Errorf("shard %s is given twice", shard)
			}
			merged.Shards = append(merged.Shards, shard)
		}
		merged.addReport(report)
	}
	return merged, nil
}

func (r *Report) addReport(other *Report) {
	shift := other.Origin.Sub(r.Origin).Milliseconds()
	for _, source := range other.Series {
		target := r.getSeries(source.Name)
		target.IsPrimary = source.IsPrimary
		for _, index := range source.FailedIndexes {
			target.FailedIndexes = append(target.FailedIndexes, len(target.StartMilliseconds)+index)
		}
		for _, start := range source.StartMilliseconds {
			target.StartMilliseconds = append(target.StartMilliseconds, start+shift)
		}
		target.LatencyMicroseconds = append(target.LatencyMicroseconds, source.LatencyMicroseconds...)
	}
	for _, value := range other.Values {
		r.addValue(value)
	}
	for _, ratio := range other.Ratios {
		r.AddRatio(ratio.Numerator, ratio.Denominator)
	}
	for _, failure := range other.Failures {
		r.addFailure(failure)
	}
	for _, note := range other.Notes {
		r.AddNote(note)
	}
}

// describeMissingShards returns a note if the report covers only a part of its run.
func (r *Report) describeMissingShards() []string {
	if len(r.Shards) == 0 || len(r.Shards) >= r.Shards[0].Count {
		return nil
	}
	return []string{fmt.Sprintf("incomplete: only %d of %d shards are included", len(r.Shards), r.Shards[0].Count)}
}
