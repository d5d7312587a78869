package agent

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAnUploadToAnotherMachineIsPacedToTheLink(t *testing.T) {
	for local, want := range map[bool]time.Duration{false: time.Second, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			ours, gateways := net.Pipe()
			defer ours.Close()
			go io.Copy(io.Discard, gateways)
			body, start := pacedBody{t.Context(), newOutlet(0.08), &conn{Conn: ours, local: local}}, time.Now()
			for range 93 {
				if _, err := body.Write(make([]byte, 100_000)); err != nil {
					t.Fatal(err)
				}
			}
			if took := time.Since(start); took.Round(100*time.Millisecond) != want {
				t.Errorf("with local %v, it took %v, not %v", local, took, want)
			}
		})
	}
}
