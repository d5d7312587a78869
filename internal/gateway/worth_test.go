package gateway

import (
	"testing"

	"mayfly/internal/datapath/trace"
	"mayfly/internal/s3api"
)

func TestBytesThatALinkPassesOnAreReportedAsTheBuckets(t *testing.T) {
	s := s3api.Served{Operation: "GetObject", Status: 200, BytesOut: 100, BytesPassed: 70}
	s.Sent[trace.FromInstances] = 20
	if got, want := sourcesOf(s), (trace.Sources{trace.FromGateway: 10, trace.FromInstances: 20, trace.FromBucket: 70}); got != want {
		t.Errorf("the sources are %v, want %v", got, want)
	}
}
