package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestChangeIsBackedUpWithinTenSecondsDespiteALostRequest(t *testing.T) {
	runWithLog(t, func(t *testing.T, f *logFixture) {
		f.startLeader()
		var hasLostRequest atomic.Bool
		f.setInterceptor(func(ctx context.Context, _ store.Operation, _ string, proceed func() error) error {
			if hasLostRequest.Swap(true) {
				return proceed()
			}
			<-ctx.Done()
			return errcode.ErrWriteInDoubt
		})
		f.node.addCommands("checkpoint")
		time.Sleep(4 * time.Second)
		require.Positive(t, f.shipper.GetStatus().Lag)
		time.Sleep(4 * time.Second)
		f.requireRestored("", f.node.getCommands())
		require.Zero(t, f.shipper.GetStatus().Lag)
	})
}

func TestMaintenanceAloneSendsNoRequest(t *testing.T) {
	runWithLog(t, func(t *testing.T, f *logFixture) {
		f.startLeader()
		before := f.objects.GetStatistics()
		for range 360 {
			f.node.addCommands(maintenanceCommand)
			time.Sleep(10 * time.Second)
		}
		require.Equal(t, before, f.objects.GetStatistics())
		require.Zero(t, f.shipper.GetStatus().Lag)
		f.shipCommands(1)
		f.requireRestored("", f.node.getCommands())
	})
}

func TestBaseIsWrittenOnceTheLogHasTheSizeOfTheLastOne(t *testing.T) {
	runWithLog(t, func(t *testing.T, f *logFixture) {
		f.minLogBytes = 1
		generateCommand := func() (command string) {
			for len(command) < 2*minSegmentCost {
				command += rand.Text()
			}
			return command
		}
		for range 20 {
			f.node.addCommands(generateCommand())
		}
		f.startLeader()
		firstBase, err := f.repository.GetBases().ReadManifest(t.Context(), "")
		require.NoError(t, err)
		var baseCount atomic.Int64
		f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
			if operation == store.OperationPut && strings.Contains(key, "/manifests/") {
				baseCount.Add(1)
			}
			return proceed()
		})
		// The state doubles from 20 commands three times, or grows twice by 2.6 if they compress to 5/8.
		for count := range 150 {
			f.node.addCommands(generateCommand())
			time.Sleep(testInterval)
			synctest.Wait()
			if count%10 == 0 {
				f.startLeader()
			}
		}
		require.Contains(t, []int64{2, 3}, baseCount.Load())
		f.requireRestored("", f.node.getCommands())
		require.Empty(t, f.listKeys(firstBase.Name))
		require.Less(t, len(f.listKeys("/segments/")), 150)
	})
}

func TestIncrementalBackupKeepsItsBaseAndSegments(t *testing.T) {
	runWithLog(t, func(t *testing.T, f *logFixture) {
		f.minLogBytes = 3 * minSegmentCost
		f.startLeader()
		f.shipCommands(1)
		expected := f.node.getCommands()
		manifest, err := f.createIncrementalBackup()
		require.NoError(t, err)
		require.Empty(t, f.listKeys("/backups/parts/"))
		f.shipCommands(20)
		f.requireRestored(manifest.Name, expected)
		f.requireRestored("", f.node.getCommands())

		require.NoError(t, f.repository.deleteManifests(t.Context(), []string{manifest.Name}))
		require.NoError(t, f.repository.PruneLog(t.Context()))
		require.Len(t, f.listKeys("/log/parts/"), keptBaseCount)
		require.LessOrEqual(t, len(f.listKeys("/segments/")), 3*keptBaseCount+1)
		names, err := f.repository.GetBases().ListNames(t.Context())
		require.NoError(t, err)
		for _, name := range names {
			f.requireRestored(name, f.node.getCommands())
		}
	})
}

func TestUnusableSegmentEndsTheRestoreOrIsStated(t *testing.T) {
	replaceSegment := func(f *logFixture, key string, edit func(*segment)) {
		data, err := f.objects.Get(f.t.Context(), key, 0, store.ToEnd)
		require.NoError(f.t, err)
		s, err := decodeSegment(data)
		require.NoError(f.t, err)
		edit(s)
		s.End = s.Start.advance(s.entries)
		data, err = s.encode(newSegmentEncoder())
		ctx := f.t.Context()
		require.NoError(f.t, errors.Join(err, f.objects.Delete(ctx, []string{key}), f.objects.Put(ctx, key, data)))
	}
	for expectedText, damage := range map[string]func(f *logFixture, key string){
		"has entries 4 to 4": func(f *logFixture, key string) {
			require.NoError(f.t, f.objects.Delete(f.t.Context(), []string{key}))
		},
		"decompress it": func(f *logFixture, key string) { f.objects.FlipByte(key, 40) },
		`of log "other"`: func(f *logFixture, key string) {
			replaceSegment(f, key, func(s *segment) { s.LogID = "other" })
		},
		"another history": func(f *logFixture, key string) {
			replaceSegment(f, key, func(s *segment) { s.Start.Digest = "other" })
		},
	} {
		t.Run(expectedText, func(t *testing.T) {
			runWithLog(t, func(t *testing.T, f *logFixture) {
				f.startLeader()
				f.shipCommands(2)
				intact, intactAt := f.node.getCommands(), time.Now()
				f.shipCommands(3)
				damage(f, f.listKeys("/segments/")[3])
				_, _, err := f.restoreCommands("", false)
				require.ErrorIs(t, err, errcode.Corrupt)
				require.ErrorContains(t, err, expectedText)
				commands, replay, err := f.restoreCommands("", true)
				require.NoError(t, err)
				require.Equal(t, intact, commands)
				require.ErrorContains(t, replay.Gap, expectedText)
				require.WithinDuration(t, intactAt, replay.ChangedAt, 0)
			})
		})
	}
}

func TestNextBackupReplacesALogThatHasLostAnObject(t *testing.T) {
	for _, part := range []string{"/segments/", "/log/parts/", "/log/manifests/"} {
		t.Run(part, func(t *testing.T) {
			runWithLog(t, func(t *testing.T, f *logFixture) {
				f.startLeader()
				f.shipCommands(3)
				keys := f.listKeys(part)
				require.NoError(t, f.objects.Delete(t.Context(), keys[len(keys)/2:][:1]))
				_, err := f.createIncrementalBackup()
				require.Error(t, err)
				manifest, err := f.createIncrementalBackup()
				require.NoError(t, err)
				f.requireRestored(manifest.Name, f.node.getCommands())
			})
		})
	}
}

func TestCorruptObjectIsFoundAndReplacedByANewBase(t *testing.T) {
	for _, part := range []string{"/segments/", "/log/parts/"} {
		t.Run(part, func(t *testing.T) {
			runWithLog(t, func(t *testing.T, f *logFixture) {
				f.startLeader()
				f.shipCommands(3)
				keys := f.listKeys(part)
				f.objects.FlipByte(keys[len(keys)/2], 5)
				var failures []error
				for range shareCount {
					if err := f.shipper.VerifyShare(t.Context()); err != nil {
						failures = append(failures, err)
					}
					synctest.Wait()
				}
				require.Len(t, failures, 1)
				f.shipCommands(1)
				f.requireRestored("", f.node.getCommands())
				require.Len(t, f.listKeys("/log/manifests/"), 2)
			})
		})
	}
}

func TestOutageThatOutlastsTheRaftLogStartsANewLog(t *testing.T) {
	runWithLog(t, func(t *testing.T, f *logFixture) {
		f.startLeader()
		f.shipCommands(2)
		beforeOutage := f.node.getCommands()
		f.setInterceptor(func(context.Context, store.Operation, string, func() error) error {
			return errcode.Unavailable
		})
		f.shipCommands(30)
		f.node.truncateLog()
		f.shipCommands(30)
		status := f.shipper.GetStatus()
		require.ErrorIs(t, status.Err, errcode.Unavailable)
		require.GreaterOrEqual(t, status.Lag, 30*testInterval)
		f.requireRestored("", beforeOutage)
		f.interceptor.Store(nil)
		f.shipCommands(2)
		f.requireRestored("", f.node.getCommands())
		require.Equal(t, Status{ChangedAt: time.Now().UTC()}, f.shipper.GetStatus())
	})
}

// A sole voter on an old copy of its disk has the generation of the log, and other entries at the same indexes.
func TestLeaderOfAnotherHistoryDoesNotContinueTheLog(t *testing.T) {
	runWithLog(t, func(_ *testing.T, f *logFixture) {
		f.startLeader()
		f.shipCommands(2)
		oldDisk := &fakeNode{generation: 1, commands: f.node.getCommands()}
		f.shipCommands(2)
		oldDisk.addCommands("other", "other", "other")
		f.node = oldDisk
		f.startLeader()
		f.shipCommands(1)
		f.requireRestored("", oldDisk.getCommands())
	})
}

func TestFullBackupIsTheDefaultOnlyIfItIsNewerThanTheLog(t *testing.T) {
	runWithLog(t, func(t *testing.T, f *logFixture) {
		createFullBackup := func() {
			_, err := f.repository.Create(t.Context(), func(_ context.Context, next *Manifest, writer io.Writer) error {
				next.Generation, next.EntryIndex = 1, uint64(len(f.node.getCommands()))
				return f.node.Backup(t.Context(), writer)
			})
			require.NoError(t, err)
		}
		f.startLeader()
		createFullBackup()
		f.shipCommands(1)
		f.requireRestored("", f.node.getCommands())
		f.stopLeader()
		f.node.addCommands("not in the log")
		createFullBackup()
		f.requireRestored("", f.node.getCommands())
	})
}

// Each request may fail before or after its effect, and a PUT in doubt may appear and vanish again. Leaders change.
func TestEveryRestoreUnderFaultsIsAPrefixWithAllThatWasFlushed(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithLog(t, func(t *testing.T, f *logFixture) { runFaults(t, f, seed) })
		})
	}
}

func runFaults(t *testing.T, f *logFixture, seed uint64) {
	f.minLogBytes = 6 * minSegmentCost
	f.startLeader()
	var mutex sync.Mutex
	var doubtfulKeys []string
	faults, steps := mathrand.New(mathrand.NewPCG(seed, 0)), mathrand.New(mathrand.NewPCG(seed, 1))
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		mutex.Lock()
		draw := faults.IntN(20)
		mutex.Unlock()
		isSegmentPut := operation == store.OperationPut && strings.Contains(key, "/segments/")
		switch {
		case draw == 0:
			return errcode.Unavailable
		case draw < 5 && isSegmentPut:
			mutex.Lock()
			defer mutex.Unlock()
			doubtfulKeys = append(doubtfulKeys, key)
			return errors.Join(proceed(), errcode.ErrWriteInDoubt)
		}
		return proceed()
	})
	flushedCount := 0
	for range 100 {
		f.shipCommands(1)
		switch steps.IntN(12) {
		case 0, 1, 2:
			f.startLeader()
		case 3:
			f.node.truncateLog()
		case 4, 5:
			if f.shipper.Flush(t.Context()) == nil {
				flushedCount = len(f.node.getCommands())
			}
		case 6:
			synctest.Wait()
			mutex.Lock()
			require.NoError(t, f.objects.Delete(t.Context(), doubtfulKeys))
			doubtfulKeys = nil
			mutex.Unlock()
		}
		synctest.Wait()
		commands, _, err := f.restoreCommands("", false)
		require.NoError(t, err)
		require.Equal(t, f.node.getCommands()[:len(commands)], commands)
		require.GreaterOrEqual(t, len(commands), flushedCount)
	}
	require.NotZero(t, flushedCount)
}

func TestLastEntryIndexIsThatOfTheLogsEnd(t *testing.T) {
	runWithLog(t, func(t *testing.T, f *logFixture) {
		f.startLeader()
		f.shipCommands(3)
		for generation, expected := range map[uint64]int{1: len(f.node.getCommands()), 2: 0} {
			index, err := f.repository.FindLastEntryIndex(t.Context(), generation, 0)
			require.NoError(t, err)
			require.EqualValues(t, expected, index)
		}
	})
}

func TestSteadilySlowStoreTimesOutOnlyOneSegment(t *testing.T) {
	runWithLog(t, func(t *testing.T, f *logFixture) {
		f.startLeader()
		var timeoutCount, writtenCount atomic.Int64
		f.setInterceptor(func(ctx context.Context, operation store.Operation, key string, proceed func() error) error {
			if operation != store.OperationPut || !strings.Contains(key, "segments/") {
				return proceed()
			}
			select {
			case <-time.After(minSegmentTimeout + time.Second):
				writtenCount.Add(1)
				return proceed()
			case <-ctx.Done():
				timeoutCount.Add(1)
				return ctx.Err()
			}
		})
		for start := time.Now(); writtenCount.Load() < 10; f.shipCommands(1) {
			require.Less(t, time.Since(start), time.Hour)
		}
		require.EqualValues(t, 1, timeoutCount.Load())
	})
}
