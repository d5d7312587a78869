package admin

import (
	"context"
	"net"
	"testing"

	"mayfly/internal/admin/residency"
)

func TestAnOperatorsCommandGivesUpOnAPausedGateway(t *testing.T) {
	t.Parallel()
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*statusTimeout)
	defer cancel()
	_, err = Client{AdminURL: "http://" + paused.Addr().String()}.Residency(ctx, residency.Request{Action: residency.Stat}, func(int64) {})
	if err == nil || ctx.Err() != nil {
		t.Errorf("it did not give up by itself: %v", err)
	}
}
