// Package config fills a flag set from the environment and a TOML file, so that each setting is defined once.
//
// The flag --store-bucket is the variable TINE_STORE_BUCKET, and the key store_bucket or the key bucket in the
// table [store]. A flag overrides a variable, which overrides the file.
package config

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// Apply sets each flag of settings that the command line left unset. An empty filePath means no file.
// A key that names no flag is an error, and a relative path in the file is relative to the file's directory.
func Apply(settings *pflag.FlagSet, filePath string) error {
	var problems []error
	settings.VisitAll(func(flag *pflag.Flag) {
		variable := GetVariableName(flag.Name)
		if text := os.Getenv(variable); text != "" && !flag.Changed {
			flag.Changed = true
			if err := flag.Value.Set(text); err != nil {
				problems = append(problems, errcode.InvalidArgument.Errorf("%s=%q: %w", variable, text, err))
			}
		}
	})
	if len(problems) > 0 || filePath == "" {
		return errors.Join(problems...)
	}
	content, err := os.ReadFile(filePath)
	if err != nil {
		return fmt.Errorf("read the configuration file: %w", err)
	}
	if err := applyFile(settings, content, filepath.Dir(filePath)); err != nil {
		return errcode.InvalidArgument.Errorf("configuration file %s: %w", filePath, err)
	}
	return nil
}

// GetVariableName returns the environment variable that sets the flag called flagName.
func GetVariableName(flagName string) string { return "TINE_" + strings.ToUpper(getKey(flagName)) }

func getKey(flagName string) string { return strings.ReplaceAll(flagName, "-", "_") }

func applyFile(settings *pflag.FlagSet, content []byte, directory string) error {
	values, err := decodeFile(content)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		flag := settings.Lookup(name)
		if flag == nil {
			var keys []string
			settings.VisitAll(func(flag *pflag.Flag) { keys = append(keys, getKey(flag.Name)) })
			return fmt.Errorf("unknown key %q; the keys are %s", getKey(name), strings.Join(keys, ", "))
		}
		if flag.Changed {
			continue
		}
		if err := setFlag(flag, values[name], directory); err != nil {
			return fmt.Errorf("%s = %v: %w", getKey(name), values[name], err)
		}
		flag.Changed = true
	}
	return nil
}

func setFlag(flag *pflag.Flag, value any, directory string) error {
	if elements, isArray := value.([]any); isArray {
		list, isList := flag.Value.(pflag.SliceValue)
		if !isList {
			return errors.New("expected one value, not an array")
		}
		texts := make([]string, len(elements))
		for index, element := range elements {
			texts[index] = fmt.Sprint(element)
		}
		return list.Replace(texts)
	}
	text := fmt.Sprint(value)
	if _, isPath := flag.Value.(*Path); isPath && text != "" && !filepath.IsAbs(text) {
		text = filepath.Join(directory, text)
	}
	return flag.Value.Set(text)
}

// FormatArguments returns command-line arguments that give another process the settings that have been set.
func FormatArguments(settings *pflag.FlagSet) []string {
	var arguments []string
	settings.VisitAll(func(flag *pflag.Flag) {
		if !flag.Changed {
			return
		}
		text := flag.Value.String()
		if _, isList := flag.Value.(pflag.SliceValue); isList {
			text = text[1 : len(text)-1] // pflag prints a list as CSV in brackets, and parses it without them.
		}
		arguments = append(arguments, "--"+flag.Name+"="+text)
	})
	return arguments
}
