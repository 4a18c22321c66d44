package cli

import (
	"regexp"
	"strings"

	"github.com/spf13/pflag"
)

// leadingZeros matches the start of an integer, or of a list's element, that pflag would read as octal.
var leadingZeros = regexp.MustCompile(`((?:^|,)[+-]?)0[0_]*([0-9])`)

// decimalValue is an integer flag for which 012 is twelve.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	return v.Value.Set(leadingZeros.ReplaceAllString(text, "$1$2"))
}

func makeIntegerFlagDecimal(flag *pflag.Flag) {
	if strings.HasPrefix(strings.TrimPrefix(flag.Value.Type(), "u"), "int") {
		flag.Value = decimalValue{flag.Value}
	}
}
