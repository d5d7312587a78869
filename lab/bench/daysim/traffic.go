package daysim

import (
	"math"
	"math/rand/v2"
	"time"
)

// Larkspur's day. The totals are theirs: 60 TB written, and at the peaks 6 GB/s
// written and about 25 GB/s read. Its shape is our assumption.
const (
	morningPeak   = 10 * time.Hour
	afternoonPeak = 15 * time.Hour
	peakWidth     = 1330 * time.Second // one standard deviation
	peakWrites    = 6e9                // bytes a second
	quietShare    = 0.25 / 6           // of the peak

	// A stage's output is read this often, on average, by later stages.
	readsPerWrite = 3.75
	// Shared references of 100 MB take the rest of the reads, by Zipf's law.
	references       = 3000
	referenceReads   = 2.5e9
	referenceSize    = 100e6
	steadyReadFactor = 25.0 / 6 / readsPerWrite

	// Someone reads an archive once, right through the afternoon's peak.
	scanRate   = 2e9
	scanLength = time.Hour
)

// class is a size of object, and its share of the bytes.
type class struct {
	size  int64
	share float64
}

func classes() [3]class {
	return [3]class{{10e6, 0.15}, {100e6, 0.55}, {2e9, 0.30}}
}

type readKind int

const (
	stageRead readKind = iota // the main job
	referenceRead
	scanRead
	readKinds
)

// level is the load now, as a share of the peak.
func (w *world) level() float64 {
	if w.Steady {
		return 1
	}
	bell := func(peak time.Duration) float64 {
		z := float64(w.now%(24*time.Hour)-peak) / float64(peakWidth)
		return math.Exp(-z * z / 2)
	}
	return quietShare + (1-quietShare)*(bell(morningPeak)+bell(afternoonPeak))
}

func (w *world) startTraffic() {
	for _, c := range classes() {
		w.following(peakWrites*c.share/float64(c.size), func() { w.stage(c.size) })
	}
	if w.Steady {
		return
	}
	shared := make([]*object, max(2, int(references*w.Scale)))
	for i := range shared {
		shared[i] = w.newObject(referenceSize)
	}
	popularity := rand.NewZipf(w.rng, 1.01, 1, uint64(len(shared)-1))
	w.following(referenceReads/referenceSize, func() { w.read(shared[popularity.Uint64()], referenceRead) })
	for t := -scanLength / 2; t < scanLength/2; t += transfer(int64(100e6), scanRate*w.Scale) {
		w.at(afternoonPeak+t, func() { w.read(w.newObject(100e6), scanRead) })
	}
}

// stage writes an object and schedules its reads. Nothing is ever deleted, so the
// pool gets no hint of what has gone cold.
func (w *world) stage(size int64) {
	o, mean := w.newObject(size), readsPerWrite
	if w.Steady {
		mean *= steadyReadFactor
	}
	w.write(o, func() {
		// One read for certain, and a Poisson number more.
		for t := 0.0; t < mean-1; t += w.rng.ExpFloat64() {
			w.after(w.logNormal(w.ReadLag, 1), func() { w.read(o, stageRead) })
		}
	})
}

// following runs f at random, so many times a second at the peak and less at other times.
func (w *world) following(perSecond float64, f func()) {
	w.poisson(perSecond*w.Scale, func() {
		if w.rng.Float64() < w.level() {
			f()
		}
	})
}

func (w *world) poisson(perSecond float64, f func()) {
	var next func()
	schedule := func() { w.after(time.Duration(w.rng.ExpFloat64()/perSecond*float64(time.Second)), next) }
	next = func() { f(); schedule() }
	schedule()
}
