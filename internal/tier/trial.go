package tier

import (
	"os"
	"strconv"
	"strings"
	"sync"
)

var trials = sync.OnceValue(func() map[string]int {
	m := map[string]int{}
	for _, f := range strings.Split(os.Getenv("TRIAL"), ",") {
		k, v, _ := strings.Cut(f, "=")
		m[k], _ = strconv.Atoi(v)
	}
	return m
})

// Trial returns a setting from the environment variable TRIAL, for comparing designs.
func Trial(name string, usual int) int {
	if v, ok := trials()[name]; ok {
		return v
	}
	return usual
}
