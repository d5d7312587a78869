package labtest

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// coresPerCluster is how many cores each running test has for its cluster and its clients. Many
// tests bound a stall on the real clock, so they must not starve each other. See journal/test-suite.md.
const coresPerCluster = 8

// RunSideBySide is the TestMain of a package whose tests each start a cluster. Of those that call
// t.Parallel, it runs as many at once as the machine has cores for, and on a small machine one.
// The -parallel flag overrides that.
func RunSideBySide(m *testing.M) {
	clusters := max(1, runtime.GOMAXPROCS(0)/coresPerCluster)
	err := flag.Set("test.parallel", strconv.Itoa(clusters))
	if err != nil {
		panic(err)
	}
	m.Run()
}
