// Package traffic draws Larkspur's peak from a seed, and plays one machine's part of it.
//
// Every machine draws the same plan. Uploads begin at fixed times however slow the store is, and
// a file's reads are due at fixed delays after its upload ends. Every byte read is checked.
//
// Some files are old. Such a file is uploaded like any other, so the writes keep their rate, but
// nobody reads it within the run. Its readers read one of the same size that was written before the
// run: its stock. Whoever plays the traffic must empty every gateway and agent between the two.
package traffic

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/payload"
)

// The full peak, in bytes a second.
const (
	ReadRate  = 25e9
	WriteRate = 6e9
)

const (
	pipelines   = 400
	mostReaders = 16
	// oneMoreReader is the chance that a file has another reader. It makes their mean 25/6.
	oneMoreReader = 0.775
	// allAtOnce is the share of files whose readers all start at the same instant.
	allAtOnce = 0.5
	// coolDown keeps the load on while the last counted operations run.
	coolDown   = 2 * time.Second
	longestLag = 5 * time.Second
)

// Class is a range of file sizes, within which the logarithm of the size is uniform.
type Class struct {
	Name        string
	Least, Most float64
	ByteShare   float64
}

// Classes returns the size classes, smallest first.
func Classes() []Class {
	return []Class{{"small", 10e6, 64e6, 0.25}, {"medium", 64e6, 512e6, 0.5}, {"large", 512e6, 2e9, 0.25}}
}

// Holds reports whether a size is of the class.
func (c Class) Holds(size int64) bool { return c.Least <= float64(size) && float64(size) < c.Most }

// Way is how a file is moved.
type Way string

// The three ways of reading, and the one of writing.
const (
	OneStream Way = "x1"
	TenRanges Way = "x10"
	CLI       Way = "cli"
	Upload    Way = "upload"
)

// ReadWays returns the ways of reading.
func ReadWays() []Way { return []Way{OneStream, TenRanges, CLI} }

// Settings are all that a plan depends on. They are flags of the commands.
type Settings struct {
	Share    float64       `default:"0.2083" help:"Share of the peak, which is 25 GB/s read and 6 GB/s written."`
	Machines int           `default:"20" help:"Pipelines' machines. With under 16, some readers of one file share a machine."`
	Seed     uint64        `default:"1" help:"Seeds the traffic and the faults."`
	Warmup   time.Duration `default:"3s" help:"Time under load before operations count."`
	Duration time.Duration `default:"18s" help:"Time in which operations count."`
	Old      float64       `default:"50" placeholder:"PERCENT" help:"Percentage of the files that have left every gateway and agent when their first reader comes."`
	Keep     time.Duration `default:"0s" help:"How long a file stays after its last reader. A long run needs that to fill the instances, and room for as much in the bucket."`
	Crowd    bool          `help:"In place of the peak's traffic, have all machines read one 100 MB file at once: fresh and old, own and linked. Then have eight tasks on one machine do so."`
	Cases    string        `placeholder:"LIST" help:"With --crowd, play only these of first, fresh, old, fresh-linked, old-linked and one-machine. With no old one, nothing is restarted."`
}

// Validate is called by the parser of flags.
func (s Settings) Validate() error {
	if !(s.Share > 0) || s.Machines < 1 || s.Warmup < 0 || s.Duration <= 0 {
		return errors.New("--share, --machines and --duration must be above 0, and --warmup must not be negative")
	}
	if !(0 <= s.Old && s.Old <= 100) {
		return errors.New("--old must be from 0 to 100")
	}
	for _, key := range s.cases() {
		if !slices.Contains(CrowdCases(), key) {
			return fmt.Errorf("--cases has %q, which is none of %v", key, CrowdCases())
		}
	}
	return nil
}

// End is when operations stop counting.
func (s Settings) End() time.Duration { return s.Warmup + s.Duration }

// File is one upload and its reads.
type File struct {
	load.Object
	Writer int
	Start  time.Duration
	Reads  []Read
	// Old has the readers read the file's stock.
	Old bool
	// Linked puts it in the linked bucket.
	Linked bool
}

// StockSuffix follows a file's key in that of its stock.
const StockSuffix = "-stock"

// input returns what the file's readers read.
func (f File) input() load.Object {
	if !f.Old {
		return f.Object
	}
	return load.Object{Key: f.Key + StockSuffix, Size: f.Size, Content: ^f.Content}
}

// Read is one task's read of a whole file.
type Read struct {
	Machine int
	Way     Way
	// Lag is the time from the upload's end until the read is due.
	Lag time.Duration
}

// together counts the file's reads that are due at the same instant as r, itself included.
func (f File) together(r Read) (count int) {
	for _, other := range f.Reads {
		if other.Lag == r.Lag {
			count++
		}
	}
	return count
}

// Plan returns the files in the order of their uploads.
func (s Settings) Plan() []File {
	if s.Crowd {
		return s.crowds()
	}
	dice := rand.New(rand.NewPCG(s.Seed, 0))
	var files []File
	edges := []time.Duration{0, s.Warmup, s.End(), s.End() + coolDown}
	for span := range len(edges) - 1 {
		for _, class := range Classes() {
			files = append(files, s.draw(dice, class, edges[span], edges[span+1])...)
		}
	}
	slices.SortStableFunc(files, func(a, b File) int { return cmp.Compare(a.Start, b.Start) })
	for i := range files {
		f := &files[i]
		f.Key = fmt.Sprintf("pipeline-%d/seed-%d-file-%d", i%pipelines, s.Seed, i)
		f.Content = payload.Content(dice.Uint64())
		machines := dice.Perm(s.Machines)
		f.Writer = machines[len(machines)-1]
		for r := range f.Reads {
			f.Reads[r].Machine = machines[r%len(machines)]
		}
	}
	s.age(files)
	return files
}

// age makes the given percentage of each class's files old, spread evenly over the run. It has dice
// of its own, so that all else in the plan is the same for any percentage. It skips the files whose
// reads are all due in the warm-up, since a stock takes time and memory.
func (s Settings) age(files []File) {
	dice := rand.New(rand.NewPCG(s.Seed, 1))
	for _, class := range Classes() {
		owed := 100 * dice.Float64()
		for i := range files {
			if !class.Holds(files[i].Size) || files[i].Start < s.Warmup-longestLag {
				continue
			}
			if owed += s.Old; owed >= 100 {
				files[i].Old = true
				owed -= 100
			}
		}
	}
}

// draw returns one class's files for a span of time. A short run has only a few large files, so
// their bytes and readers are held to the rates, or the seed would decide how heavy the load is.
func (s Settings) draw(dice *rand.Rand, class Class, from, to time.Duration) (files []File) {
	peakSeconds := s.Share * class.ByteShare * (to - from).Seconds()
	for left := WriteRate * peakSeconds; left >= class.Least; {
		size := min(left, class.Least*math.Pow(class.Most/class.Least, dice.Float64()))
		left -= size
		files = append(files, File{Object: load.Object{Size: int64(size)}, Start: from + time.Duration(dice.Int64N(int64(to-from)))})
	}
	ways := ReadWays()
	turn := dice.IntN(len(ways))
	for i, readers := range drawReaders(dice, files, ReadRate*peakSeconds) {
		atOnce, lag := dice.Float64() < allAtOnce, drawLag(dice)
		for range readers {
			if !atOnce {
				lag = drawLag(dice)
			}
			files[i].Reads = append(files[i].Reads, Read{Way: ways[turn%len(ways)], Lag: lag})
			turn++
		}
	}
	return files
}

// drawReaders returns how many read each file. Of many draws, it keeps the one that comes nearest to so many bytes.
func drawReaders(dice *rand.Rand, files []File, bytes float64) (best []int) {
	const draws = 200
	leastError := math.Inf(1)
	for range draws {
		counts, read := make([]int, len(files)), 0.0
		for i, f := range files {
			more := 0
			for dice.Float64() < oneMoreReader {
				more++
			}
			counts[i] = 1 + more%mostReaders
			read += float64(counts[i]) * float64(f.Size)
		}
		if off := math.Abs(read - bytes); off < leastError {
			best = counts
			leastError = off
		}
	}
	return best
}

// drawLag gives no delay in 40 % of cases, up to 2 s in 45 %, and up to 5 s in the rest.
func drawLag(dice *rand.Rand) time.Duration {
	switch chance := dice.Float64(); {
	case chance < 0.40:
		return 0
	case chance < 0.85:
		return time.Duration(dice.Int64N(int64(2 * time.Second)))
	default:
		return 2*time.Second + time.Duration(dice.Int64N(int64(longestLag-2*time.Second)))
	}
}
