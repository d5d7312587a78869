package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"mayfly/lab/bench/pipeline"
)

// PrintPipelineRun writes one run in full, with so many of the slowest operations of each group.
func PrintPipelineRun(w io.Writer, run PipelineRun, slowest int) {
	fmt.Fprintf(w, "\n== %s, %s ==\n", run.Target, run.Row)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tcount\tp50 ms\tp99 ms\tmax ms\t")
	line := func(name string, waits Waits) {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.1f\t\n", name, waits.Count, waits.P50, waits.P99, waits.Max)
	}
	readGroups, writeGroups := slices.Sorted(maps.Keys(run.Reads)), slices.Sorted(maps.Keys(run.Writes))
	for _, group := range readGroups {
		line("read "+group, run.Reads[group])
	}
	for _, group := range writeGroups {
		line("write "+group, run.Writes[group])
	}
	line("pipeline", run.Pipelines)
	table.Flush()
	for names := range slices.Chunk(slices.Sorted(maps.Keys(run.Figures)), 4) {
		fmt.Fprintln(w, " ", run.Figures.format(names...))
	}
	for _, message := range run.FirstErrors {
		fmt.Fprintln(w, "  error", message)
	}
	for _, group := range slices.Concat(readGroups, writeGroups) {
		for _, op := range run.slowest(group, slowest) {
			fmt.Fprintln(w, " ", describe(op, run.Record.Began))
		}
	}
}

// describe gives enough of an operation to find it in a gateway's log. Of a read in many requests it
// shows the one that ended last, with times that count from when the read was due.
func describe(op pipeline.Operation, began time.Time) string {
	text := fmt.Sprintf("%.0f ms, %.1f MB, at %.2f s (%s), endpoint %d, key %s",
		ms(op.Wait), float64(op.File.Size)/1e6, op.Due.Sub(began).Seconds(), op.Due.Format("15:04:05.000"), op.Endpoint, op.Key)
	if op.Write {
		return fmt.Sprintf("slow write (%s): %s", op.File.Upload, text)
	}
	last := op.Trace.Last
	return fmt.Sprintf("slow read: %s; last request %s %s sent +%.0f, first byte +%.0f",
		text, last.ID, last.Range, ms(last.Sent.Sub(op.Due)), ms(last.FirstByte.Sub(op.Due)))
}

// Comparison is all the runs of one pipeline benchmark.
type Comparison struct {
	// Subject is the target that is measured, and Baseline the rival that its gains are over.
	Subject  string        `json:"subject"`
	Baseline string        `json:"baseline"`
	Rivals   []string      `json:"rivals"`
	Rows     []string      `json:"rows"`
	Runs     []PipelineRun `json:"runs"`
}

// run returns the zero run if the row was not played against the target.
func (c Comparison) run(row, target string) PipelineRun {
	for _, run := range c.Runs {
		if run.Row == row && run.Target == target {
			return run
		}
	}
	return PipelineRun{}
}

// writes pools a target's writes over all rows.
func (c Comparison) writes(target string) map[string]Waits {
	var operations []pipeline.Operation
	for _, row := range c.Rows {
		operations = append(operations, c.run(row, target).Record.Operations...)
	}
	return groupWaits(operations, true)
}

// Print writes the findings in few enough characters to be quoted whole.
func (c Comparison) Print(w io.Writer) {
	fmt.Fprintf(w, "\n== p50/p99 in ms; gain is %s over %s ==\n", c.Baseline, c.Subject)
	table := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
	header := []string{"", "n", c.Subject}
	if slices.Contains(c.Rivals, c.Baseline) {
		header = append(header, "gain")
	}
	fmt.Fprintln(table, strings.Join(append(header, c.Rivals...), "\t"))
	for _, row := range c.Rows {
		for _, class := range []string{tinyFiles, lesserFiles, smallFiles, largeFiles, queries} {
			c.printLine(table, row+" "+class, func(target string) Waits { return c.run(row, target).Reads[class] })
		}
	}
	for _, group := range slices.Sorted(maps.Keys(c.writes(c.Subject))) {
		if !strings.HasPrefix(group, string(pipeline.SinglePut)) {
			c.printLine(table, "write "+group, func(target string) Waits { return c.writes(target)[group] })
		}
	}
	for _, row := range c.Rows {
		c.printLine(table, "whole "+row, func(target string) Waits { return c.run(row, target).Pipelines })
	}
	table.Flush()
	c.printCosts(w)
	wrong, reads, writes := c.Failures()
	fmt.Fprintf(w, "wrong_reads=%d failed_reads=%d failed_writes=%d\n", wrong, reads, writes)
}

func (c Comparison) printLine(w io.Writer, name string, of func(target string) Waits) {
	own := of(c.Subject)
	if own.Count == 0 {
		return
	}
	fmt.Fprintf(w, "%s\t%d\t%.0f/%.0f", name, own.Count, own.P50, own.P99)
	if slices.Contains(c.Rivals, c.Baseline) {
		baseline := of(c.Baseline)
		fmt.Fprintf(w, "\t%.2f/%.2f", baseline.P50/own.P50, baseline.P99/own.P99)
	}
	for _, rival := range c.Rivals {
		fmt.Fprintf(w, "\t%.0f/%.0f", of(rival).P50, of(rival).P99)
	}
	fmt.Fprintln(w)
}

// printCosts writes what the subject used. All but the shares from memory are per GB read or written.
func (c Comparison) printCosts(w io.Writer) {
	columns := []struct{ title, figure, format string }{
		{"mem%", "gateways_from_memory_pct", "%.0f"}, {"floor", "from_memory_pct", "%.0f"},
		{"GB-s", "billed_gb_s_per_gb", "%.1f"}, {"calls", "calls_per_gb", "%.0f"},
		{"PUTs", "bucket_puts_per_gb", "%.0f"}, {"GETs", "bucket_gets_per_gb", "%.0f"},
		{"cpu:gw", "cpu_s_per_gb.gateway", "%.2f"}, {"inst", "cpu_s_per_gb.instance", "%.2f"},
		{"agent", "cpu_s_per_gb.agent", "%.2f"}, {"client", "cpu_s_per_gb.client", "%.2f"},
	}
	table := tabwriter.NewWriter(w, 0, 0, 1, ' ', 0)
	fmt.Fprint(table, "per GB")
	for _, column := range columns {
		fmt.Fprint(table, "\t", column.title)
	}
	for _, row := range c.Rows {
		fmt.Fprint(table, "\n", row)
		for _, column := range columns {
			text := "-"
			if value, known := c.run(row, c.Subject).Figures[column.figure]; known {
				text = fmt.Sprintf(column.format, value)
			}
			fmt.Fprint(table, "\t", text)
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}

// Failures counts what went wrong, with any target.
func (c Comparison) Failures() (wrongReads, failedReads, failedWrites int) {
	for _, run := range c.Runs {
		wrongReads += run.WrongReads
		failedReads += run.FailedReads
		failedWrites += run.FailedWrites
	}
	return wrongReads, failedReads, failedWrites
}
