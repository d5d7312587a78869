package pipeline

// This file draws workflows without lags, for closed loops.

import "math/rand/v2"

// sideFiles is how many files under 1 MB a task writes beside its data file, which makes them 88 % of the files, as in nf-core.
const sideFiles = 7

// Workflows describes chains, scatters and shuffles, which take turns.
type Workflows struct {
	Upload Upload
	// TestData gives every file the size that it has in nf-core's published runs, most of which are on test data. Without
	// it, each task's data file has 10 to 256 MB.
	TestData bool
}

// Draw returns so many pipelines. The seed and TestData alone decide their files' sizes.
func (w Workflows) Draw(seed uint64, count int) []Pipeline {
	d := workflowDrafter{Workflows: w, drafter: newDrafter(rand.New(rand.NewPCG(seed, 0)))}
	patterns := []func() []Stage{d.chain, d.scatter, d.shuffle}
	pipelines := make([]Pipeline, count)
	for i := range pipelines {
		pipelines[i].Stages = d.place(patterns[i%len(patterns)]()...)
	}
	return pipelines
}

type workflowDrafter struct {
	Workflows
	*drafter
}

// chain is one sample's way through trimming, alignment and sorting. Two checks read the last file.
func (d workflowDrafter) chain() []Stage {
	trim := d.task(nil, d.size(0.25))
	align := d.task(trim.product(0), d.size(0.25))
	sort := d.task(align.product(0), d.size(0.25))
	return []Stage{{trim}, {align}, {sort}, {{Inputs: sort.product(0)}, {Inputs: sort.product(0)}}}
}

// scatter has a task for each genomic interval read one file and write a piece. One task gathers the pieces, and another reads the result.
func (d workflowDrafter) scatter() []Stage {
	source := d.task(nil, d.size(0.5))
	var intervals Stage
	var pieces []File
	for range d.between(4, 6) {
		interval := d.task(source.product(0), d.pieceSize())
		intervals = append(intervals, interval)
		pieces = append(pieces, interval.product(0)...)
	}
	gather := d.task(pieces, d.size(0.5))
	return []Stage{{source}, intervals, {gather}, {{Inputs: gather.product(0)}}}
}

// shuffle has three tasks write three pieces each. Three others read one piece from each of those, and a last task reads what they wrote.
func (d workflowDrafter) shuffle() []Stage {
	const width = 3
	var mappers, reducers Stage
	for range width {
		mappers = append(mappers, d.task(nil, d.pieceSize(), d.pieceSize(), d.pieceSize()))
	}
	var results []File
	for i := range width {
		var pieces []File
		for _, mapper := range mappers {
			pieces = append(pieces, mapper.product(i)...)
		}
		reducers = append(reducers, d.task(pieces, d.size(0)))
		results = append(results, reducers[i].product(0)...)
	}
	return []Stage{mappers, reducers, {{Inputs: results}}}
}

// task writes a data file of each size, followed by its side files.
func (d workflowDrafter) task(inputs []File, sizes ...int64) Task {
	task := Task{Inputs: inputs}
	for _, dataSize := range sizes {
		for i := range 1 + sideFiles {
			size := dataSize
			switch {
			case d.TestData:
				size = d.stagedSize()
			case i > 0:
				size = d.tinySize()
			}
			task.Outputs = append(task.Outputs, File{Seed: d.dice.Uint64(), Size: min(size, Largest/2), Upload: d.Upload})
		}
	}
	return task
}

// product returns what later tasks read of a task's data file i: that file, and the first side file, which stands for its index.
func (t Task) product(i int) []File {
	first := i * (1 + sideFiles)
	return t.Outputs[first : first+2 : first+2]
}
