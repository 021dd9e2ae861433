package inode

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

const (
	churnVariable = "TINE_TEST_INODE_CHURN"
	heldKeyCount  = 2000
	churnKeyCount = 50_000
)

func TestMain(m *testing.M) {
	if os.Getenv(churnVariable) != "" {
		churnUntilKilled()
	}
	os.Exit(m.Run())
}

func createFile(t require.TestingT) *os.File {
	descriptor, err := unix.MemfdCreate("test", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	return os.NewFile(uintptr(descriptor), "test")
}

func buildKey(index int) *Key {
	key := (&Key{}).DeriveChild(&tree.Entry{Name: strconv.Itoa(index), Type: tree.File})
	return &key
}

// buildCollidingKey returns keys that share three buckets, because the hash leaves out Mode.
func buildCollidingKey(index int) *Key {
	key := buildKey(index % 3)
	key.Mode = uint32(index)
	return key
}

func TestTableMatchesModel(t *testing.T) {
	const capacity = 12
	rapid.Check(t, func(t *rapid.T) {
		file := createFile(t)
		table, err := Open(file, capacity)
		require.NoError(t, err)
		ids := map[int]ID{}
		counts := map[int]uint64{}
		freedIDs := map[ID]bool{}
		indexes := rapid.IntRange(0, 15)
		t.Repeat(map[string]func(*rapid.T){
			"acquire": func(t *rapid.T) {
				index := indexes.Draw(t, "index")
				id, err := table.Acquire(buildCollidingKey(index), 1)
				if counts[index] == 0 && len(ids) == capacity {
					require.ErrorIs(t, err, ErrFull)
					return
				}
				require.NoError(t, err)
				require.False(t, freedIDs[id], "id was reused")
				counts[index]++
				if counts[index] == 1 {
					ids[index] = id
				}
				require.Equal(t, ids[index], id)
			},
			"release": func(t *rapid.T) {
				index := indexes.Draw(t, "index")
				count := rapid.Uint64Range(1, 2).Draw(t, "count")
				table.Release(ids[index], count)
				counts[index] -= min(count, counts[index])
				if counts[index] == 0 {
					freedIDs[ids[index]] = true
					delete(ids, index)
				}
			},
			"reopen": func(t *rapid.T) {
				table, err = Open(file, 1)
				require.NoError(t, err)
			},
			"": func(t *rapid.T) {
				for index, id := range ids {
					requireHeld(t, table, buildCollidingKey(index), id)
				}
				for id := range freedIDs {
					_, _, ok := table.Get(id)
					require.False(t, ok)
				}
				count, _ := table.GetUsage()
				require.Len(t, ids, count)
			},
		})
		require.NoError(t, file.Close())
	})
}

func requireHeld(t require.TestingT, table *Table, key *Key, id ID) {
	actual, _, ok := table.Get(id)
	found, _ := table.Find(key)
	if !ok || actual != *key || found != id {
		require.FailNow(t, "inode is lost", "id %#x: Get found %v, Find returned %#x", id, ok, found)
	}
}

// churnUntilKilled inserts and removes records in front of the held ones, in the same buckets.
func churnUntilKilled() {
	table, err := Open(os.NewFile(3, "table"), MaxCount)
	if err != nil {
		panic(err)
	}
	fmt.Println("started")
	var keys [8]Key
	var ids [len(keys)]ID
	for round := 0; ; round++ {
		key := buildKey(round % heldKeyCount)
		for index := range keys {
			keys[index] = *key
			keys[index].Mode = uint32(1 + index)
			ids[index], err = table.Acquire(&keys[index], 1)
			if err != nil {
				panic(err)
			}
		}
		for index := range keys {
			table.Release(ids[(index*3+round)%len(keys)], 1<<20)
		}
	}
}

func TestKillLeavesHeldInodesValid(t *testing.T) {
	const killCount = 100
	file := createFile(t)
	table, err := Open(file, MaxCount)
	require.NoError(t, err)
	ids := make([]ID, heldKeyCount, heldKeyCount+churnKeyCount)
	for index := range ids {
		ids[index], err = table.Acquire(buildKey(index), 1)
		require.NoError(t, err)
	}
	for kill := range killCount {
		command := exec.Command(os.Args[0])
		command.Env = []string{churnVariable + "=1"}
		command.ExtraFiles = []*os.File{file}
		command.Stderr = os.Stderr
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		_, err = bufio.NewReader(output).ReadString('\n')
		require.NoError(t, err)
		time.Sleep(time.Duration(kill) * 50 * time.Microsecond) // Varies the point of the kill.
		require.NoError(t, command.Process.Kill())
		require.ErrorContains(t, command.Wait(), "killed")
	}
	_, peakCount := table.GetUsage()
	require.LessOrEqual(t, peakCount, heldKeyCount+9*(killCount+1), "a kill leaked more than the records in use")

	// A record that was both free and in a bucket would now be overwritten.
	for index := heldKeyCount; index < cap(ids); index++ {
		id, err := table.Acquire(buildKey(index), 1)
		require.NoError(t, err)
		ids = append(ids, id)
	}
	for index, id := range ids {
		requireHeld(t, table, buildKey(index), id)
	}
}

func TestOpenRejectsOtherVersion(t *testing.T) {
	file := createFile(t)
	_, err := file.Write([]byte{formatVersion + 1, 0, 0, 0})
	require.NoError(t, err)
	_, err = Open(file, MaxCount)
	require.ErrorIs(t, err, errcode.Unsupported)
}

func formatLayout(t reflect.Type) string {
	if t.Kind() != reflect.Struct || t.PkgPath() == "sync/atomic" {
		return strconv.Itoa(int(t.Size()))
	}
	description := "{"
	for field := range t.Fields() {
		description += fmt.Sprintf("%s@%d:%s ", field.Name, field.Offset, formatLayout(field.Type))
	}
	return description + "}"
}

// A record embeds types of other packages. If this test fails, increment formatVersion and update the values.
func TestFormatIsUnchanged(t *testing.T) {
	layout := formatLayout(reflect.TypeFor[header]()) + formatLayout(reflect.TypeFor[record]())
	key := buildKey(7)
	key.Ref.Digest = object.Hash(nil)
	key.ModTime = tree.Timestamp{Seconds: 1, Nanoseconds: 2}
	key.Owner = Owner{3, 4}
	actual := fmt.Sprintf(
		"%d %.23s %x %x", formatVersion, object.Hash([]byte(layout)), key.hash(5), key.ComputeNumber(),
	)
	require.Equal(t, "3 sha256:8f878f3cd0a5a9b7 70c1315e80c1010d 7e1ee2855f32fc4", actual, layout)
}

func BenchmarkAcquire(b *testing.B) {
	table, err := Open(createFile(b), MaxCount)
	require.NoError(b, err)
	for index := 0; b.Loop(); index++ {
		if _, err := table.Acquire(buildKey(index), 1); err != nil {
			b.Fatal(err)
		}
	}
}
