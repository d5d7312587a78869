package peak

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mayfly/internal/datapath/trace"
	"mayfly/lab/bench/peak/traffic"
)

func TestASmallReadIsExplainedByItsLastBlockAndALargeOneByAll(t *testing.T) {
	logs, start := t.TempDir(), time.Now()
	logOf := func(node string) *slog.Logger {
		file, err := os.Create(filepath.Join(logs, node+".log"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { file.Close() })
		return slog.New(slog.NewJSONHandler(file, nil))
	}
	agent, gateway := logOf("agent-0"), logOf("gateway-0")
	for _, path := range []string{"/peak/a/small-stock", "/peak/a/large"} {
		agent.Info("slow block", "path", path, "began", start.Add(5*ms), "duration", 80*ms, "request", "last", "link", 8*ms)
		agent.Info("slow block", "path", path, "began", start.Add(5*ms), "duration", 20*ms, "request", "other", "relays", 1)
	}
	gateway.Info("slow read", "request", "last", "waited", trace.Trace{trace.Wake: 30 * ms, trace.Send: 50 * ms})
	run := result{Start: start, Traffic: traffic.Settings{Machines: 1}, Setup: &Setup{Gateways: 1}, Records: []traffic.Record{
		{Way: traffic.CLI, Key: "a/small", Size: 20e6, Wait: 100 * ms}, {Way: traffic.CLI, Key: "a/large", Size: 1e9, Wait: 1000 * ms},
	}}
	if err := run.explain(func(node string) string { return filepath.Join(logs, node+".log") }); err != nil {
		t.Fatal(err)
	}
	for i, want := range []string{"send 42, wake 30, client 15, own link 8, plan 5", "send 420, wake 300, relay 200, own link 80"} {
		if got := describeCauses(run.Records[i]); got != want {
			t.Errorf("%s waited for %q, not %q", run.Records[i].Key, got, want)
		}
	}
}
