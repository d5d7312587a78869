// Package bench is `mayfly bench`. It plays one scenario against each rival and then against
// Mayfly, with the same client and the same schedule, and prints the ratios last. It fails if
// any byte was wrong or any operation failed; it passes no judgement on speed.
package bench

import (
	"cmp"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"mayfly/internal/base/bytesize"
	"mayfly/lab/bench/load"
	"mayfly/lab/bench/outfile"
	"mayfly/lab/bench/report"
)

// The targets that more than one scenario knows.
const (
	subjectName     = "mayfly"
	directName      = "direct"   // the bare bucket
	noInstancesName = "no-fleet" // Mayfly with --max-instances 0
)

// result is the report, as it appears in JSON.
type result struct {
	Scenario string            `json:"scenario"`
	Cluster  map[string]string `json:"cluster,omitempty"`
	Plan     load.Plan         `json:"plan"`
	Subject  report.Run        `json:"subject"`
	Rivals   []report.Run      `json:"rivals"`

	recordings []report.Recording
}

// Run reports on standard output, and shows progress on standard error.
func (c *Command) Run(ctx context.Context) error { return c.run(ctx, os.Stdout, os.Stderr) }

func (c *Command) run(ctx context.Context, out, progress io.Writer) error {
	switch c.Scenario {
	case pipelinesScenario:
		return c.runPipelines(ctx, out, progress)
	case writesScenario:
		return c.runWrites(ctx, out, progress)
	case readsScenario:
		return c.runReads(ctx, out, progress)
	case neighboursScenario:
		return c.runNeighbours(ctx, out, progress)
	case samtoolsScenario:
		return c.runSamtools(ctx, out, progress)
	}
	return c.runLoad(ctx, out, progress)
}

// runLoad plays a scenario of independent reads and writes.
func (c *Command) runLoad(ctx context.Context, out, progress io.Writer) (err error) {
	s, err := c.scenario()
	if err != nil {
		return err
	}
	site, err := c.Site.open(ctx, s.cluster, progress)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, site.close()) }()
	if err := site.suits(s); err != nil {
		return err
	}
	if s.gatewayCores > 0 && site.own != nil {
		if err := site.shareOutCores(ctx, s.gatewayCores); err != nil {
			return err
		}
	}

	// Rivals go first, so that none of them runs beside Mayfly's garbage collection.
	r := result{Scenario: s.name, Cluster: site.Flags, Plan: s.planOf(s.stages)}
	for _, rival := range s.rivals {
		recording, err := record(ctx, site, rival, s.forRivals(), progress)
		if err != nil {
			return fmt.Errorf("%s: %w", rival, err)
		}
		r.recordings, r.Rivals = append(r.recordings, recording), append(r.Rivals, report.Summarize(recording))
	}
	recording, err := record(ctx, site, subjectName, s, progress)
	if err != nil {
		return err
	}
	r.recordings, r.Subject = append(r.recordings, recording), report.Summarize(recording)

	if c.JSON {
		err = writeJSON(out, r)
	} else {
		for _, run := range r.runs() {
			report.PrintTables(out, run)
		}
		report.PrintRatios(out, r.Subject, r.Rivals, s.headline)
	}
	return errors.Join(err, r.save(c.Out, s), r.verdict())
}

func (r result) runs() []report.Run { return append(r.Rivals[:len(r.Rivals):len(r.Rivals)], r.Subject) }

func (r result) verdict() error {
	for _, run := range r.runs() {
		if run.WrongReads+run.FailedReads+run.FailedWrites > 0 {
			return fmt.Errorf("%s: %d reads were wrong; %d reads and %d writes failed", run.Target, run.WrongReads, run.FailedReads, run.FailedWrites)
		}
	}
	return nil
}

func (r result) save(dir string, s scenario) error {
	title := fmt.Sprintf("mayfly bench %s (profile %s, %s hot)", s.name, cmp.Or(r.Cluster["profile"], "unknown"), bytesize.Size(s.plan.Hot))
	return errors.Join(
		saveFile(dir, s.name+".json", func(w io.Writer) error { return writeJSON(w, r) }),
		saveFile(dir, s.name+".csv", r.writeSamples),
		saveFile(dir, s.name+".png", func(w io.Writer) error { return report.Draw(w, title, r.Subject) }))
}

// saveFile writes a file in the folder of --out, and does nothing if there is none.
func saveFile(dir, name string, content func(io.Writer) error) error {
	if dir == "" {
		return nil
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	file, err := outfile.Create(filepath.Join(dir, name))
	if err != nil {
		return err
	}
	return errors.Join(content(file), file.Close())
}

func writeJSON(w io.Writer, report any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", " ")
	return encoder.Encode(report)
}

func milliseconds(d time.Duration) string { return strconv.FormatFloat(d.Seconds()*1000, 'f', 2, 64) }

func (r result) writeSamples(w io.Writer) error {
	lines := [][]string{{"target", "phase", "operation", "due_ms", "first_byte_ms", "wait_ms", "error"}}
	for _, rec := range r.recordings {
		for _, s := range rec.Samples {
			var message string
			if s.Err != nil {
				message = s.Err.Error()
			}
			lines = append(lines, []string{rec.Target, rec.Phases[s.Phase], report.RowName(s), milliseconds(s.Due), milliseconds(s.FirstByte), milliseconds(s.Wait), message})
		}
	}
	return csv.NewWriter(w).WriteAll(lines)
}
