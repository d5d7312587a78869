package simulation

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"mayfly/internal/metadata/commitlog/simulation/replay"
)

func TestASeedGivesOneTrace(t *testing.T) {
	if !replay.Exact {
		t.Skip("needs the runtime of make simulate")
	}
	runs := map[string]func(seed uint64) fmt.Stringer{
		"TestSeeds":       func(seed uint64) fmt.Stringer { h, _ := randomRun(seed); return h },
		"TestUploadSeeds": func(seed uint64) fmt.Stringer { h, _ := randomUploads(seed, true); return h },
	}
	for test, run := range runs {
		traceOf := func(seed uint64) (trace string) {
			replay.Run(t, func(*testing.T) { _, trace, _ = strings.Cut(run(seed).String(), traceLabel) })
			return traceLabel + trace
		}
		seen := map[string]bool{}
		for seed := uint64(1); seed <= *seeds/200; seed++ {
			trace := traceOf(seed)
			if again := traceOf(seed); again != trace || seen[trace] {
				t.Errorf("%s, seed %d: first %s, then %s; another seed's too: %v", test, seed, trace, again, seen[trace])
			}
			seen[trace] = true
			if seed%10 == 0 {
				out, _ := exec.Command(os.Args[0], "-test.v", "-test.run", "^"+test+"$", "-seed", fmt.Sprint(seed)).CombinedOutput()
				if !strings.Contains(string(out), trace) {
					t.Errorf("%s, seed %d: %s, but alone in a new process:\n%s", test, seed, trace, out)
				}
			}
		}
	}
}
