package labtest

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// RunSideBySide is the TestMain of a package whose tests each start a cluster. Of those that call
// t.Parallel, it runs as many at once as the machine has cores for, and on a small machine one.
// The -parallel flag overrides that. Many tests bound a stall on the real clock, so coresPerCluster
// must be enough for a cluster and its clients, with room to spare. See journal/test-suite.md.
func RunSideBySide(m *testing.M, coresPerCluster int) {
	clusters := max(1, runtime.GOMAXPROCS(0)/coresPerCluster)
	err := flag.Set("test.parallel", strconv.Itoa(clusters))
	if err != nil {
		panic(err)
	}
	m.Run()
}
