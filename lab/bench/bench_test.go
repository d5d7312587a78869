package bench

import (
	"bytes"
	"encoding/json"
	"image/png"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"mayfly/lab/fakes3"
)

func parse(t *testing.T, args string) *Command {
	t.Helper()
	var c Command
	if _, err := kong.Must(&c).Parse(strings.Fields(args)); err != nil {
		t.Fatal(err)
	}
	return &c
}

// plainS3 returns the flags that point the benchmark, and its direct rival, at an object server.
func plainS3(t *testing.T) (string, *fakes3.Panel) {
	dir := t.TempDir()
	config := fakes3.Command{Dir: dir, Panel: filepath.Join(dir, "panel"), Region: "us-east-1", AccessKey: "a", SecretKey: "s"}
	server, err := fakes3.Open(config)
	if err != nil {
		t.Fatal(err)
	}
	front := httptest.NewServer(server)
	t.Cleanup(func() {
		front.Close()
		server.Close()
	})
	panel, err := fakes3.OpenPanel(config.Panel)
	if err != nil {
		t.Fatal(err)
	}
	return " --access-key a --secret-key s --endpoint " + front.URL + " --direct-endpoint " + front.URL, panel
}

const small = " --duration 1s --warmup 100ms --mix 100kB=1,6MB=4 --hot 7MB --read-rate 30MB"

func TestMeasuresAnyS3Endpoint(t *testing.T) {
	t.Parallel()
	site, panel := plainS3(t)
	dir := t.TempDir()
	var out bytes.Buffer
	c := parse(t, "peak --write-rate 8MB --part-size 5MiB --out "+dir+small+site)
	if err := c.run(t.Context(), &out, io.Discard); err != nil {
		t.Fatal(err)
	}
	if _, ratios, _ := strings.Cut(out.String(), "== ratios"); strings.Count(ratios, "direct/mayfly=") != 6 {
		t.Errorf("want a ratio for each of two sizes, read in two ways and written:\n%s", &out)
	}
	if left := panel.Stats().StoredBytes; left != 0 {
		t.Errorf("%d bytes were left behind", left)
	}
	picture, _ := os.ReadFile(filepath.Join(dir, "peak.png"))
	if _, err := png.Decode(bytes.NewReader(picture)); err != nil {
		t.Errorf("the timeline: %v", err)
	}
}

func TestPipelinesAreTheDefault(t *testing.T) {
	t.Parallel()
	site, panel := plainS3(t)
	var out bytes.Buffer
	// So low a rate asks for one pipeline.
	c := parse(t, "--rows cli --duration 1ms --read-rate 1kB --against direct,ram --slowest 1"+site)
	if err := c.run(t.Context(), &out, io.Discard); err != nil {
		t.Fatal(err)
	}
	_, findings, _ := strings.Cut(out.String(), "== p50/p99")
	for _, want := range []string{"gain", "ram", "\ncli ", "\nwrite cli ", "\nwhole cli ", "wrong_reads=0 failed_reads=0 failed_writes=0"} {
		if !strings.Contains(findings, want) {
			t.Errorf("the findings lack %q:\n%s", want, &out)
		}
	}
	if left := panel.Stats().StoredBytes; left != 0 {
		t.Errorf("%d bytes were left behind", left)
	}
}

func TestRelayRivals(t *testing.T) {
	t.Parallel()
	site, _ := plainS3(t)
	var out bytes.Buffer
	if err := parse(t, "relay --json --against relay,splice --clients 2"+small+site).run(t.Context(), &out, io.Discard); err != nil {
		t.Fatal(err)
	}
	var r result
	if err := json.Unmarshal(out.Bytes(), &r); err != nil || len(r.Rivals) != 2 {
		t.Fatalf("%d rivals (%v)", len(r.Rivals), err)
	}
	for _, rival := range r.Rivals {
		if rival.Phases[0].Figures["read_gb_s"] == 0 {
			t.Errorf("%s moved nothing", rival.Target)
		}
	}
}

func TestEveryScenarioIsPlayable(t *testing.T) {
	for _, declared := range scenarios() {
		s, err := parse(t, declared.name).scenario()
		if err != nil {
			t.Errorf("%s: %v", declared.name, err)
		}
		if stages := s.forRivals().stages; stages[len(stages)-1].Name == "" && len(s.rivals) > 0 {
			t.Errorf("%s measures nothing of its rivals", s.name)
		}
	}
}

func TestWritesAreTimedBesideTheBucket(t *testing.T) {
	t.Parallel()
	site, panel := plainS3(t)
	var out bytes.Buffer
	c := parse(t, "writes --ways gateways --rows put.1kB,delete,handoff.cli,whole.tests,task --duration 100ms --task-rate 20"+site)
	if err := c.run(t.Context(), &out, io.Discard); err != nil {
		t.Fatal(err)
	}
	_, summary, _ := strings.Cut(strings.Join(strings.Fields(out.String()), " "), "== p50/p99")
	for _, want := range []string{" put.1kB 3 ", " delete 3 ", " handoff.cli 1 ", " whole.tests 1 ", " task.20 2 ", "failed=0"} {
		if !strings.Contains(summary, want) {
			t.Errorf("the summary lacks %q:\n%s", want, &out)
		}
	}
	if left := panel.Stats().StoredBytes; left != 0 {
		t.Errorf("%d bytes were left behind", left)
	}
}
