package config

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Values maps flag names to strings, numbers, booleans or slices of them.
type Values map[string]any

// Encode returns the values as a file that Apply reads.
func (v Values) Encode() ([]byte, error) {
	table := make(map[string]any, len(v))
	for name, value := range v {
		table[getKey(name)] = value
	}
	return toml.Marshal(table)
}

// SetNonzero stores a string, slice, number or duration, unless it is empty and the default should apply.
func (v Values) SetNonzero(name string, value any) {
	if duration, isDuration := value.(time.Duration); isDuration && duration != 0 {
		v[name] = duration.String()
	} else if !reflect.ValueOf(value).IsZero() {
		v[name] = value
	}
}

func decodeFile(content []byte) (Values, error) {
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return nil, err
	}
	var table map[string]any
	if err := toml.Unmarshal(content, &table); err != nil {
		if decodeError, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
			line, column := decodeError.Position()
			return nil, fmt.Errorf("line %d, column %d: %w", line, column, err)
		}
		return nil, err
	}
	values := Values{}
	return values, values.addTable("", table)
}

func (v Values) addTable(prefix string, table map[string]any) error {
	for key, value := range table {
		name := prefix + strings.ReplaceAll(key, "_", "-")
		if nested, isTable := value.(map[string]any); isTable {
			if err := v.addTable(name+"-", nested); err != nil {
				return err
			}
			continue
		}
		if _, isDuplicate := v[name]; isDuplicate {
			return fmt.Errorf("key %q is set twice", getKey(name))
		}
		v[name] = value
	}
	return nil
}
