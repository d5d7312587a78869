package peak

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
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
	agent.Info("slow block", "path", "/peak/a/small-stock", "began", start.Add(time.Second), "duration", 20*ms, "request", "of a later read")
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
	if got := run.Records[0].Gateway; got != "gateway-0" {
		t.Errorf("its last block came from %q", got)
	}
}

func TestPhasesTellTheTypicalReadFromTheSlowestAndNameTheirGateway(t *testing.T) {
	var reads []traffic.Record
	for i := range 200 {
		read := traffic.Record{Machine: i % 10, Wait: 30 * ms, Causes: map[string]time.Duration{"wake": 30 * ms}}
		if i == 3 || i == 13 {
			read = traffic.Record{Machine: 3, Gateway: "gateway-7", Old: true, Wait: 230 * ms, Causes: map[string]time.Duration{"wake": 30 * ms, "link": 200 * ms}}
		}
		reads = append(reads, read)
	}
	var report strings.Builder
	printPhasesOf(&report, "reads", reads)
	const want = "link\t0.0\t200.0\t0.0\t0/0/20\n" + "wake\t30.0\t30.0\t30.0\t30/30/30\n" + "last byte\t30.0\t230.0\t30.0\t30/30/50\n" +
		"Of the 2 slowest: 2 mostly link; 2 on agent-3; 2 from gateway-7; 2 old.\n"
	if !strings.HasSuffix(report.String(), want) {
		t.Errorf("got %s", &report)
	}
}
