// Package bytesize reads sizes such as "64MiB" and "2GB" from flags.
package bytesize

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// Size is a number of bytes.
type Size int64

// UnmarshalText accepts a plain number, or one with a decimal or binary unit.
func (s *Size) UnmarshalText(text []byte) error {
	if strings.Contains(string(text), ",") { // the parser drops commas, and would read 1,5GB as 15GB
		return fmt.Errorf("%q has a comma: write a size as in 1.5GB or 1500MB", text)
	}
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size, such as 64MiB or 2GB", text)
	}
	*s = Size(n)
	return nil
}

// String rounds the size for people to read.
func (s Size) String() string { return humanize.Bytes(uint64(s)) }
