package consensus

import (
	"bytes"
	"slices"
	"testing"
)

func FuzzDecodeCommands(f *testing.F) {
	f.Add(appendCommand(appendCommand(nil, []byte("first")), nil))
	f.Add([]byte{entryVersion, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01})
	f.Add([]byte{entryVersion + 1, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		// data serves as an entry, and as a command.
		commands, err := decodeCommands(data)
		if err != nil && commands != nil {
			t.Fatalf("decoding failed with %v but returned commands", err)
		}
		commands = append(commands, data)
		var encoded []byte
		for _, command := range commands {
			encoded = appendCommand(encoded, command)
		}
		if decoded, err := decodeCommands(encoded); err != nil || !slices.EqualFunc(decoded, commands, bytes.Equal) {
			t.Fatalf("commands %q came back as %q with error %v", commands, decoded, err)
		}
	})
}
