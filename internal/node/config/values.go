package config

import (
	"fmt"
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
)

// Path is a flag value that is made absolute when it is set, because daemons do not share a working directory.
type Path string

// Set implements pflag.Value. An empty text stays empty.
func (p *Path) Set(text string) error {
	if text == "" {
		*p = ""
		return nil
	}
	absolute, err := filepath.Abs(text)
	*p = Path(absolute)
	return err
}

func (p *Path) String() string { return string(*p) }

// Type implements pflag.Value.
func (*Path) Type() string { return "path" }

// ByteSize is a flag value such as 4096, 500MB or 20GiB.
type ByteSize int64

// Set implements pflag.Value. It rejects a comma, which is a decimal separator in some locales and not in others.
func (s *ByteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") {
		return fmt.Errorf("size %q: expected a byte count such as 4096, 500MB or 1.5GiB", text)
	}
	*s = ByteSize(size)
	return nil
}

// String is exact, so that Set reverses it.
func (s *ByteSize) String() string {
	size := int64(*s)
	unit := ""
	for _, next := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if size == 0 || size%1024 != 0 {
			break
		}
		size /= 1024
		unit = next
	}
	return strconv.FormatInt(size, 10) + unit
}

// Type implements pflag.Value.
func (*ByteSize) Type() string { return "size" }

// Duration is a flag value such as 90s, 1h30m or 7d. It is never negative.
type Duration time.Duration

var daysPattern = lazyregexp.New(`^([0-9]{1,5})d(.*)$`)

// Set implements pflag.Value.
func (d *Duration) Set(text string) error {
	inHours := text
	if match := daysPattern.FindStringSubmatch(text); match != nil {
		dayCount, _ := strconv.Atoi(match[1]) // The pattern admits only digits.
		inHours = strconv.Itoa(24*dayCount) + "h" + match[2]
	}
	duration, err := time.ParseDuration(inHours)
	if err != nil || duration < 0 {
		return fmt.Errorf("duration %q: expected a number with a unit, such as 500ms, 90s, 1h30m or 7d", text)
	}
	*d = Duration(duration)
	return nil
}

func (d *Duration) String() string {
	const day = Duration(24 * time.Hour)
	switch {
	case *d == 0:
		return "0" // pflag omits this default from the help text.
	case *d%day == 0 && *d/day < 100000:
		return strconv.FormatInt(int64(*d/day), 10) + "d"
	default:
		return time.Duration(*d).String()
	}
}

// Type implements pflag.Value.
func (*Duration) Type() string { return "duration" }
