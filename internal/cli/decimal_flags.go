package cli

import (
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// decimalValue reads 010 as ten. pflag takes an integer with a leading zero for an octal one.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	if number, err := strconv.ParseInt(text, 10, 64); err == nil {
		text = strconv.FormatInt(number, 10)
	}
	return v.Value.Set(text)
}

// useDecimalFlags applies decimalValue to the integer flags of command and its subcommands.
func useDecimalFlags(command *cobra.Command) {
	for _, child := range command.Commands() {
		useDecimalFlags(child)
	}
	wrapValue := func(flag *pflag.Flag) {
		switch strings.TrimPrefix(flag.Value.Type(), "u") {
		case "int", "int32", "int64":
			flag.Value = decimalValue{flag.Value}
		}
	}
	command.Flags().VisitAll(wrapValue)
	command.PersistentFlags().VisitAll(wrapValue)
}
