package machine_test

import (
	"bytes"
	"context"
	"log/slog"
	"testing"
	"time"

	"mayfly/internal/cluster/machine"
	"mayfly/internal/cluster/machine/machinetest"
)

func startService(t *testing.T) *machinetest.Service {
	s := machinetest.Start(t, "us-east-1a", "use1-az4")
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", s.URL)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "false")
	return s
}

func TestTheZoneIsNamedAsTheStoreNamesIt(t *testing.T) {
	startService(t)
	for want, known := range map[string][]string{"use1-az4": {"use1-az1", "use1-az4"}, "us-east-1a": {"us-east-1b"}} {
		if got, err := machine.Zone(t.Context(), known); got != want || err != nil {
			t.Errorf("among %v: %q, %v", known, got, err)
		}
	}
}

func TestOnlyANoticeEndsTheWait(t *testing.T) {
	s := startService(t)
	var log bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&log, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	machine.AwaitSpotNotice(ctx, logger)
	if ctx.Err() == nil || log.Len() > 0 {
		t.Errorf("without a notice: %v, %s", ctx.Err(), &log)
	}
	s.Notice.Store(true)
	machine.AwaitSpotNotice(t.Context(), logger)
	if !bytes.Contains(log.Bytes(), []byte("terminate")) {
		t.Errorf("the log says: %s", &log)
	}
}
