package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// PrintTables writes a run's phases in full.
func PrintTables(w io.Writer, run Run) {
	for _, phase := range run.Phases {
		fmt.Fprintf(w, "\n== %s, %s (%.0f s) ==\n", run.Target, phase.Name, phase.To-phase.From)
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
		fmt.Fprintln(table, "\tcount\terrors\tp50 ms\tp99 ms\tmax ms\tfirst byte p50\tp99\t")
		for _, r := range phase.Rows {
			fmt.Fprintf(table, "%s\t%d\t%d\t%.1f\t%.1f\t%.1f\t", r.Name, r.Count, r.Errors, r.P50, r.P99, r.Max)
			if r.FirstByteP99 > 0 {
				fmt.Fprintf(table, "%.1f\t%.1f\t", r.FirstByteP50, r.FirstByteP99)
			}
			fmt.Fprintln(table)
		}
		table.Flush()
		for line := range slices.Chunk(slices.Sorted(maps.Keys(phase.Figures)), 4) {
			fmt.Fprintln(w, " ", phase.Figures.format(line...))
		}
	}
	fmt.Fprintf(w, "  %s start_lag_p99_ms=%.1f\n", run.errorCounts(), run.StartLagMS)
	for _, message := range run.FirstErrors {
		fmt.Fprintln(w, "  error", message)
	}
}

func (r Run) errorCounts() string {
	return fmt.Sprintf("wrong_reads=%d failed_reads=%d failed_writes=%d refused_writes=%d",
		r.WrongReads, r.FailedReads, r.FailedWrites, r.Refusals)
}

func (f Figures) format(names ...string) string {
	var fields []string
	for _, name := range names {
		if value, ok := f[name]; ok {
			fields = append(fields, fmt.Sprintf("%s=%.4g", name, value))
		}
	}
	return strings.Join(fields, " ")
}

// PrintRatios writes one line for each finding about the subject, made of name=value fields.
// A ratio is always a quotient as its name says: direct/mayfly=3 means three times as fast.
func PrintRatios(w io.Writer, subject Run, rivals []Run, headline []string) {
	fmt.Fprintln(w, "\n== ratios (few: under 1,000 samples for a p99, or 30 for a maximum) ==")
	fmt.Fprintln(w, subject.Target, subject.errorCounts())
	for _, phase := range subject.Phases {
		fmt.Fprintln(w, phase.Name, phase.Figures.format(headline...))
		for _, rival := range rivals {
			if theirs := rival.like(phase); theirs.Name == phase.Name && theirs.Figures["read_gb_s"] > 0 {
				fmt.Fprintf(w, "%s %s: %s %s/%s=%.2f\n", phase.Name, rival.Target, theirs.Figures.format("mean_cache_mb", "read_gb_s"),
					subject.Target, rival.Target, phase.Figures["read_gb_s"]/theirs.Figures["read_gb_s"])
			}
		}
		for _, row := range phase.Rows {
			if row.Count > 0 {
				fmt.Fprintln(w, compare(subject, phase, row, rivals))
			}
		}
	}
}

func compare(subject Run, phase Phase, row Row, rivals []Run) string {
	tail, ms, enough := row.Tail()
	line := fmt.Sprintf("%s %s n=%d %s_ms=%.1f", phase.Name, row.Name, row.Count, tail, ms)
	for _, rival := range rivals {
		if _, theirs, theirsEnough := rival.like(phase).row(row.Name).Tail(); theirs > 0 {
			line += fmt.Sprintf(" %s/%s=%.2f", rival.Target, subject.Target, theirs/ms)
			enough = enough && theirsEnough
		}
	}
	if strings.HasSuffix(row.Name, "."+Region) {
		line += fmt.Sprintf(" first_byte_p99_ms=%.1f", row.FirstByteP99)
		for _, rival := range rivals {
			line += fmt.Sprintf(" %s/%s=%.2f", rival.Target, subject.Target, rival.like(phase).row(row.Name).FirstByteP99/row.FirstByteP99)
		}
	}
	if first := subject.Phases[0]; first.Name == Calm && phase.Name != Calm {
		if _, calm, calmEnough := first.row(row.Name).Tail(); calm > 0 {
			line += fmt.Sprintf(" %s/%s=%.2f", phase.Name, Calm, ms/calm)
			enough = enough && calmEnough
		}
	}
	if !enough {
		line += " few"
	}
	return line
}

const (
	// Calm, as the name of a run's first phase, has the later phases compared with it.
	Calm = "calm"
	// Region, as the name of a way of reading, has the wait for the first byte compared too.
	Region = "region"
)

// like returns the run's phase of the same name, or else its first.
func (r Run) like(other Phase) Phase {
	if len(r.Phases) == 0 {
		return Phase{}
	}
	return r.Phases[max(0, slices.IndexFunc(r.Phases, func(p Phase) bool { return p.Name == other.Name }))]
}

func (p Phase) row(name string) Row {
	if i := slices.IndexFunc(p.Rows, func(r Row) bool { return r.Name == name }); i >= 0 {
		return p.Rows[i]
	}
	return Row{}
}

// Verdict is the word for a goal that was met, or missed.
func Verdict(met bool) string {
	if met {
		return "met"
	}
	return "MISS"
}
