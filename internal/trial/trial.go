// Package trial switches between rival designs of a write, and times its steps.
package trial

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"
)

type K struct{}

func Has(ctx context.Context, f string) bool {
	s, _ := ctx.Value(K{}).(string)
	return strings.Contains(s, f)
}

var f, _ = os.OpenFile(os.Getenv("SLOWLOG"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
var all = os.Getenv("SLOWALL") != ""

func T(what string) func() {
	t := time.Now()
	return func() {
		if d := time.Since(t); d > 250*time.Millisecond || all {
			fmt.Fprintf(f, "%.3f %s %.1f\n", float64(t.UnixMilli())/1e3, what, d.Seconds()*1e3)
		}
	}
}

func N(name string, usual int) int {
	if s := os.Getenv(name); s != "" {
		fmt.Sscan(s, &usual)
	}
	return usual
}
