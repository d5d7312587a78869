package report

import (
	"image/color"
	"io"
	"maps"
	"slices"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"

	"mayfly/lab/bench/load"
)

// Point is the figures of one second, with the p99 of each kind of read that was due in it.
type Point struct {
	At      float64 `json:"at_s"`
	Figures Figures `json:"figures"`
}

const waitPrefix = "p99_ms."

func timeline(rec Recording) (points []Point) {
	for i := 1; i < len(rec.Ticks); i++ {
		from, to := rec.Ticks[i-1], rec.Ticks[i]
		var reads []load.Sample
		for _, s := range rec.Samples {
			if due := s.Due.Seconds(); !s.Write && due >= from.At && due < to.At {
				reads = append(reads, s)
			}
		}
		point := Point{to.At, figures(from, to, rec.InstanceGB)}
		for _, row := range rows(reads) {
			if row.Count > 0 {
				point.Figures[waitPrefix+row.Name] = row.P99
			}
		}
		points = append(points, point)
	}
	return points
}

// Draw writes a run's timeline as a PNG.
func Draw(w io.Writer, title string, run Run) error {
	waits := map[string]bool{}
	for _, point := range run.Timeline {
		for name := range point.Figures {
			if strings.HasPrefix(name, waitPrefix) {
				waits[name] = true
			}
		}
	}
	panels := []struct {
		label  string
		series []string
	}{
		{"read p99, ms", slices.Sorted(maps.Keys(waits))},
		{"GB/s", []string{"read_gb_s", "written_gb_s"}},
		{"instances alive", []string{"instances"}},
		{"% from memory", []string{"from_memory_pct", "gateways_from_memory_pct"}},
		{"degraded stripes", []string{"degraded_stripes"}},
		{"bucket requests/s", []string{"bucket_requests_s"}},
	}
	var plots [][]*plot.Plot
	for _, panel := range panels {
		p, err := run.panel(panel.label, panel.series)
		if err != nil {
			return err
		}
		plots = append(plots, []*plot.Plot{p})
	}
	top := plots[0][0]
	top.Title.Text = title
	plots[len(plots)-1][0].X.Label.Text = "seconds"
	if len(waits) > 0 {
		top.Y.Min = 1
		top.Y.Max = max(10, top.Y.Max*3)
		top.Y.Scale = plot.LogScale{}
		top.Y.Tick.Marker = plot.LogTicks{Prec: -1}
	}

	picture := vgimg.New(10*vg.Inch, 11*vg.Inch)
	tiles := draw.Tiles{Rows: len(plots), Cols: 1, PadY: 6, PadTop: 6, PadBottom: 6, PadLeft: 6, PadRight: 12}
	for i, canvas := range plot.Align(plots, tiles, draw.New(picture)) {
		if err := run.markPhases(plots[i][0], i == 0); err != nil {
			return err
		}
		plots[i][0].Draw(canvas[0])
	}
	_, err := vgimg.PngCanvas{Canvas: picture}.WriteTo(w)
	return err
}

func (r Run) panel(label string, series []string) (*plot.Plot, error) {
	p := plot.New()
	p.Y.Label.Text, p.X.Min, p.X.Max, p.Y.Min, p.Y.Max = label, 0, 1, 0, 1
	p.Legend.TextStyle.Font.Size = 8
	for i, name := range series {
		var points plotter.XYs
		for _, point := range r.Timeline {
			p.X.Max = max(p.X.Max, point.At*1.2) // room for the legend
			if value, ok := point.Figures[name]; ok {
				if strings.HasPrefix(name, waitPrefix) {
					value = max(value, 1) // the foot of the logarithmic axis
				}
				points = append(points, plotter.XY{X: point.At, Y: value})
			}
		}
		line, err := plotter.NewLine(points)
		if err != nil {
			return nil, err
		}
		line.Color = plotutil.DarkColors[(i+2)%len(plotutil.DarkColors)]
		p.Add(line)
		if len(series) > 1 {
			p.Legend.Add(strings.TrimPrefix(name, waitPrefix+"read."), line)
		}
	}
	p.Y.Max *= 1.05
	return p, nil
}

// markPhases draws a line where each measured phase begins.
func (r Run) markPhases(p *plot.Plot, named bool) error {
	for _, phase := range r.Phases {
		ends := plotter.XYs{{X: phase.From, Y: p.Y.Max}, {X: phase.From, Y: p.Y.Min}}
		line, err := plotter.NewLine(ends)
		if err != nil {
			return err
		}
		line.Color = color.Gray{Y: 140}
		line.Dashes = []vg.Length{3, 3}
		p.Add(line)
		if named {
			name, err := plotter.NewLabels(plotter.XYLabels{XYs: ends[:1], Labels: []string{" " + phase.Name}})
			if err != nil {
				return err
			}
			name.TextStyle[0].YAlign = draw.YTop
			p.Add(name)
		}
	}
	return nil
}
