// Package without switches mechanisms off for one round of measurements. It will not stay.
package without

import (
	"os"
	"slices"
	"strings"
)

var names = strings.Split(os.Getenv("WITHOUT"), ",")

// The reports whether the variable WITHOUT lists the mechanism.
func The(name string) bool { return slices.Contains(names, name) }
