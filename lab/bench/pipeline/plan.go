// Package pipeline makes up workflows whose stages read what the stages before them wrote, and
// plays them against a store. The same seed gives every store the same files, readers and pauses.
// Pipelines start on schedule however slow the store is, but within one, a stage waits for the
// stage before it, as it would under a workflow engine. Every byte read is checked.
package pipeline

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"mayfly/lab/bench/load"
)

const (
	mb = 1_000_000
	// Data files are from Smallest to Largest bytes long, and count as large from Large on.
	// Only indexes and the lesser files of Staging are shorter, and most of those are under Tiny.
	Tiny     = 1 * mb
	Smallest = 10 * mb
	Large    = 64 * mb
	Largest  = 512 * mb

	// rampShare is the share of a run over which the load rises from nothing to its full rate.
	rampShare = 0.2
	// longestLag is the longest that a file waits for its reader.
	longestLag = time.Minute
	// largestForHtslib keeps one slow, sequential upload from outlasting a short run.
	largestForHtslib = 128 * mb
)

// Pattern is the way in which a pipeline's stages depend on each other.
type Pattern int

// The patterns. The methods of drafter that bear their names describe them.
const (
	ScatterGather Pattern = iota
	SharedFile
	Handover
	Regions
	Staging
)

// File is an object that one task writes, and tasks of a later stage read.
type File struct {
	// Seed gives the file its bytes and its key.
	Seed   uint64
	Size   int64
	Upload Upload
}

// Task waits for Lag, reads all its inputs at once, and then writes all its outputs at once.
type Task struct {
	Lag time.Duration
	// Machine chooses the endpoint. The tasks of a stage have consecutive numbers.
	Machine int
	Inputs  []File
	Outputs []File
	// Query, if set, has the task read only some regions of its one input.
	Query *Query
}

// Query names the regions of a BAM by their offsets, and the index that is read to find them.
type Query struct {
	Index   File
	Offsets []int64
}

// Stage is tasks that run side by side.
type Stage []Task

// Pipeline is stages that run one after another, from a time after the run's start.
type Pipeline struct {
	Start  time.Duration
	Stages []Stage
}

// BytesRead returns what all the pipeline's tasks read together, apart from the headers of BAMs.
func (p Pipeline) BytesRead() (total int64) {
	for _, task := range slices.Concat(p.Stages...) {
		if task.Query != nil {
			total += task.Query.Index.Size + int64(len(task.Query.Offsets))*load.RegionSize
			continue
		}
		for _, input := range task.Inputs {
			total += input.Size
		}
	}
	return total
}

// Plan describes a run.
type Plan struct {
	Seed    uint64
	Pattern Pattern
	// Pipelines start within Duration. The last ones end some seconds after it.
	Duration time.Duration
	// ReadRate is the bytes a second that the pipelines read, once the load has risen.
	ReadRate float64
}

// Draw returns the plan's pipelines, in the order of their starts. The starts are random, but
// their number is not: pipelines are added until they read as many bytes as the rate asks for.
func (p Plan) Draw() (pipelines []Pipeline) {
	dice := rand.New(rand.NewPCG(p.Seed, uint64(p.Pattern)))
	d := newDrafter(dice)
	patterns := map[Pattern]func() []Stage{
		ScatterGather: d.scatterGather, SharedFile: d.sharedFile, Handover: d.handover, Regions: d.regions, Staging: d.staging,
	}
	for wanted := p.ReadRate * p.Duration.Seconds() * (1 - rampShare/2); wanted > 0; {
		start := time.Duration(rising(dice.Float64()) * float64(p.Duration))
		d.timeLeft = p.Duration - start
		next := Pipeline{Start: start, Stages: patterns[p.Pattern]()}
		pipelines = append(pipelines, next)
		wanted -= float64(next.BytesRead())
	}
	slices.SortStableFunc(pipelines, func(a, b Pipeline) int { return cmp.Compare(a.Start, b.Start) })
	return pipelines
}

// rising turns a uniform draw into a moment of the run, from 0 to 1. The density of these moments
// rises in a straight line until rampShare, and stays level after it.
func rising(uniform float64) float64 {
	area := uniform * (1 - rampShare/2)
	if area < rampShare/2 {
		return math.Sqrt(2 * rampShare * area)
	}
	return area + rampShare/2
}

// evenDraws yields numbers from 0 to 1 that cover that range evenly however few are taken, by
// stepping around it by the golden ratio. Sizes are drawn so, or else the p99 of a short run would
// depend mostly on whether its seed happened to bring a file near the top of the class.
type evenDraws float64

func (e *evenDraws) next() float64 {
	_, fraction := math.Modf(float64(*e) + math.Phi)
	*e = evenDraws(fraction)
	return fraction
}

// drafter draws one pipeline at a time.
type drafter struct {
	dice *rand.Rand
	// These choose the sizes within each class, the class, and a pipeline's way of writing.
	small, large, class, tool evenDraws
	// timeLeft is how much of the run the current pipeline's long lags may still take.
	timeLeft time.Duration
}

func newDrafter(dice *rand.Rand) *drafter {
	anywhere := func() evenDraws { return evenDraws(dice.Float64()) }
	return &drafter{dice: dice, small: anywhere(), large: anywhere(), class: anywhere(), tool: anywhere()}
}

// scatterGather follows nf-core/sarek. Each of a few lanes is aligned into a file. Several tasks
// read each such file at once, one for each genomic interval, and write a piece. One task gathers
// all the pieces into a large file, which a few callers and quality checks then read at once.
func (d *drafter) scatterGather() []Stage {
	upload := CLI
	if d.tool.next() < 0.25 {
		upload = Htslib
	}
	var align, scatter Stage
	var pieces []File
	scatterLag := d.lag()
	for range d.between(2, 4) {
		lane := d.file(d.size(0.15), upload)
		align = append(align, Task{Outputs: []File{lane}})
		for range d.between(2, 5) {
			piece := d.file(d.pieceSize(), upload)
			pieces = append(pieces, piece)
			scatter = append(scatter, Task{Lag: scatterLag, Inputs: []File{lane}, Outputs: []File{piece}})
		}
	}
	merged := d.file(logUniform[int64](Large, Largest/2, d.dice.Float64()), upload)
	gather := Stage{{Lag: d.lag(), Inputs: pieces, Outputs: []File{merged}}}
	return d.place(align, scatter, gather, d.readers(merged, d.between(2, 4)))
}

// sharedFile is an array job: one task writes a file, such as an index or a panel, and many tasks
// start on it at the same instant.
func (d *drafter) sharedFile() []Stage {
	shared := d.file(d.size(0.2), d.pick(CLI, CLI, Htslib, SinglePut))
	tasks := d.between(8, 24)
	if shared.Size >= Large {
		tasks = d.between(4, 8)
	}
	return d.place(Stage{{Outputs: []File{shared}}}, d.readers(shared, tasks))
}

// handover is a task that stages a file out with the AWS CLI, and a few that stage it in, each when
// the batch system has found it a machine, seconds later.
func (d *drafter) handover() []Stage {
	staged := d.file(d.size(0.15), CLI)
	var readers Stage
	for range d.between(1, 4) {
		lag := time.Second + time.Duration(d.dice.Int64N(int64(3*time.Second)))
		if d.dice.Float64() < 0.15 {
			lag = max(lag, d.longLag())
		}
		readers = append(readers, Task{Lag: lag, Inputs: []File{staged}})
	}
	return d.place(Stage{{Outputs: []File{staged}}}, readers)
}

// regions is a variant caller's scatter. One task writes a large BAM, and the next its index. Then
// many tasks start within two seconds, and each reads a few regions of the BAM, in the file's order.
func (d *drafter) regions() []Stage {
	bam := d.file(d.size(1), CLI)
	index := d.file(bam.Size/200, SinglePut)
	callers := d.readers(bam, d.between(50, 150))
	for i := range callers {
		offsets := make([]int64, d.between(2, 6))
		for j := range offsets {
			offsets[j] = d.dice.Int64N(bam.Size - load.RegionSize)
		}
		slices.Sort(offsets)
		callers[i].Query = &Query{Index: index, Offsets: offsets}
		callers[i].Lag += time.Duration(d.dice.Int64N(int64(2 * time.Second)))
	}
	return d.place(Stage{{Outputs: []File{bam}}}, Stage{{Outputs: []File{index}}}, callers)
}

// staging is two stages of nf-core under Nextflow, which moves every file with the AWS CLI. The first
// writes files of all sizes. The tasks of the second start at the same instant, and each reads 4 to 8
// of those files at once. There are so many tasks that a file is read 2.5 times on average.
func (d *drafter) staging() []Stage {
	writers := make(Stage, d.between(16, 48))
	for i := range writers {
		staged := d.file(d.stagedSize(), CLI)
		if staged.Size < load.CLIPart {
			staged.Upload = SinglePut
		}
		writers[i].Outputs = []File{staged}
	}
	lag := d.lag()
	var readers Stage
	for reads := 0; reads < len(writers)*5/2; {
		task := Task{Lag: lag}
		for _, i := range d.dice.Perm(len(writers))[:d.between(4, 8)] {
			task.Inputs = append(task.Inputs, writers[i].Outputs...)
		}
		readers = append(readers, task)
		reads += len(task.Inputs)
	}
	return d.place(writers, readers)
}

// stagedSize follows published runs of nf-core: 88 % of the files are under 1 MB, and 78 % of the
// bytes are in files of 10 MB or more. With the usual sizes of those, they must be 3 % of the files.
func (d *drafter) stagedSize() int64 {
	switch luck := d.dice.Float64(); {
	case luck < 0.88:
		return d.tinySize()
	case luck < 0.97:
		return logUniform[int64](Tiny, Smallest, d.dice.Float64())
	default:
		return d.size(0.15)
	}
}

func (d *drafter) tinySize() int64 { return logUniform[int64](1000, Tiny, d.dice.Float64()) }

func (d *drafter) pieceSize() int64 { return logUniform[int64](Smallest, Large/2, d.dice.Float64()) }

func (d *drafter) readers(file File, count int) Stage {
	return slices.Repeat(Stage{{Lag: d.lag(), Inputs: []File{file}}}, count)
}

// place puts the tasks of each stage on different machines.
func (d *drafter) place(stages ...Stage) []Stage {
	for _, stage := range stages {
		first := d.dice.IntN(1 << 20)
		for i := range stage {
			stage[i].Machine = first + i
		}
	}
	return stages
}

// lag draws the pause before a stage: often none, mostly under two seconds, and sometimes long.
func (d *drafter) lag() (lag time.Duration) {
	switch luck := d.dice.Float64(); {
	case luck < 0.4:
		return 0
	case luck < 0.85:
		lag = logUniform(20*time.Millisecond, 2*time.Second, d.dice.Float64())
	default:
		lag = d.longLag()
	}
	d.timeLeft = max(0, d.timeLeft-lag)
	return lag
}

// longLag is up to a minute, but ends within the run.
func (d *drafter) longLag() time.Duration {
	return time.Duration(d.dice.Float64() * float64(min(longestLag, d.timeLeft)))
}

func (d *drafter) size(largeShare float64) int64 {
	if d.class.next() < largeShare {
		return logUniform[int64](Large, Largest, d.large.next())
	}
	return logUniform[int64](Smallest, Large, d.small.next())
}

func (d *drafter) file(size int64, upload Upload) File {
	if upload == Htslib && size > largestForHtslib {
		upload = CLI
	}
	return File{Seed: d.dice.Uint64(), Size: size, Upload: upload}
}

func (d *drafter) between(least, most int) int { return least + d.dice.IntN(most-least+1) }

func (d *drafter) pick(uploads ...Upload) Upload { return uploads[d.dice.IntN(len(uploads))] }

// logUniform turns a uniform draw into one that is as likely to fall in any doubling of the range.
func logUniform[T ~int64](least, most T, uniform float64) T {
	return T(float64(least) * math.Pow(float64(most)/float64(least), uniform))
}
