// Package trial switches on designs that are being measured against the default.
package trial

import (
	"os"
	"strings"
)

// On reports whether TRIAL names the design.
func On(design string) bool { return strings.Contains(os.Getenv("TRIAL"), design) }
