package fullcatalog

import (
	"testing"
	"time"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labtest"
)

func TestAGeneratedCheckpointIsServedAsRealObjects(t *testing.T) {
	t.Setenv(harness.BinVariable, labtest.Bin(t))
	s := &site{Command: Command{Objects: 5000, Parts: 24, Lookups: 50, Commits: 20, Segments: 100}}
	defer s.close()
	if err := s.open(t.Context(), t.TempDir()); err != nil {
		t.Fatal(err)
	}
	if err := s.fill(t.Context()); err != nil {
		t.Fatal(err)
	}
	streams := s.streams(t.Context())
	runTogether(t.Context(), streams, len(s.clients), time.Second)
	for _, st := range streams {
		if st.failed > 0 || len(st.waits) != st.rate {
			t.Errorf("%s: %v", st.name, st)
		}
	}
	if err := s.timeUpkeep(t.Context()); err != nil {
		t.Fatal(err)
	}
}
