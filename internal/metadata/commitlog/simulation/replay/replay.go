// Package replay makes a run on the fake clock of testing/synctest take the same course each time.
//
// Within one instant, Go's runtime chooses at random among timers, the cases of a select and the keys of a map. It also
// interrupts goroutines by the real clock. No setting turns that off, so the simulation is built with an edited runtime.
package replay

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"testing/synctest"
)

// Exact says whether this program was built with Edits. Otherwise a run may take another course each time.
const Exact = false

var oneAtATime sync.Mutex

// Run is synctest.Test. If Exact, it leaves the process with one thread, and with no true randomness in crypto/rand.
func Run(t *testing.T, test func(*testing.T)) {
	if Exact {
		oneAtATime.Lock()
		defer oneAtATime.Unlock()
		runtime.GOMAXPROCS(1)
		debug.SetGCPercent(-1) // the collector would interrupt goroutines too
		defer runtime.GC()
		// The process's first read of true randomness, as for a nonce of GCM, starts a timer. That must not fall into a run.
		cryptorand.Read(make([]byte, 1))
		cryptorand.Reader = rand.NewChaCha8([32]byte{})
	}
	synctest.Test(t, test)
}
