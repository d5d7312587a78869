package traffic

import (
	"math"
	"reflect"
	"testing"
	"time"
)

func fifth(seed uint64) Settings {
	return Settings{Share: 0.2, Machines: 20, Seed: seed, Warmup: 5 * time.Second, Duration: 20 * time.Second}
}

func TestTheSeedDecidesThePlan(t *testing.T) {
	if !reflect.DeepEqual(fifth(1).Plan(), fifth(1).Plan()) {
		t.Error("one seed gave two plans")
	}
	if fifth(1).Plan()[0].Size == fifth(2).Plan()[0].Size {
		t.Error("two seeds gave the same first file")
	}
}

func TestEverySeedOffersThePeaksRates(t *testing.T) {
	for seed := range uint64(10) {
		s := fifth(seed)
		files := s.Plan()
		for _, class := range Classes() {
			var written, read float64
			for _, f := range files {
				if class.Holds(f.Size) && s.Warmup <= f.Start && f.Start < s.End() {
					written += float64(f.Size)
					read += float64(f.Size) * float64(len(f.Reads))
				}
			}
			// In 20 s, a fifth of the peak writes 24 GB and reads 100. Less than one file may be left over.
			if short := 24e9*class.ByteShare - written; short < 0 || short > class.Least {
				t.Errorf("seed %d, %s: %.1f GB are written", seed, class.Name, written/1e9)
			}
			if math.Abs(read/(100e9*class.ByteShare)-1) > 0.03 {
				t.Errorf("seed %d, %s: %.1f GB are read", seed, class.Name, read/1e9)
			}
		}
	}
}

func TestReadersAreSpreadAndOftenSimultaneous(t *testing.T) {
	var reads, together, immediate float64
	ways, most := map[Way]float64{}, 0
	for _, f := range fifth(1).Plan() {
		machines := map[int]bool{f.Writer: true}
		for _, r := range f.Reads {
			machines[r.Machine] = true
			ways[r.Way]++
			reads++
			if f.together(r) > 1 {
				together++
			}
			if r.Lag == 0 {
				immediate++
			}
		}
		if len(f.Reads) == 0 || len(machines) != len(f.Reads)+1 {
			t.Errorf("%s has a writer and %d readers on %d machines", f.Key, len(f.Reads), len(machines))
		}
		most = max(most, len(f.Reads))
	}
	if most < 12 || most > 16 || together < reads/2 || immediate < reads/3 {
		t.Errorf("a file has up to %d readers; of %v reads, %v have company and %v follow the upload at once", most, reads, together, immediate)
	}
	for _, way := range ReadWays() {
		if math.Abs(ways[way]/reads-1.0/3) > 0.01 {
			t.Errorf("%v of %v reads are in the way %q", ways[way], reads, way)
		}
	}
}

func TestAgesChangeNothingElseInThePlan(t *testing.T) {
	for _, percent := range []float64{0, 30, 50, 100} {
		s := fifth(1)
		s.Old = percent
		files := s.Plan()
		for _, class := range Classes() {
			var all, old float64
			for i, f := range files {
				if !class.Holds(f.Size) {
					continue
				}
				all++
				if f.Old {
					old++
				}
				if (f.input() == f.Object) == f.Old || f.input().Size != f.Size {
					t.Errorf("the readers of %+v read %+v", f, f.input())
				}
				files[i].Old = false
			}
			if math.Abs(old-all*percent/100) >= 1 {
				t.Errorf("with --old %v, %v of %v %s files are old", percent, old, all, class.Name)
			}
		}
		if !reflect.DeepEqual(files, fifth(1).Plan()) {
			t.Errorf("--old %v changed more than the ages", percent)
		}
	}
}
