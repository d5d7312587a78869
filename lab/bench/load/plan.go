// Package load is the benchmark's engine: it plays a Plan against a Store and records every
// operation. In an open loop an operation is timed from when it was due, however late it
// began, so a slow store cannot hide by slowing its load. Every byte read is checked.
package load

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Plan is a workload. The same plan offers every store the same operations at the same times.
type Plan struct {
	Seed uint64
	Mix  []Class
	// Shapes are the ways of reading. They share the reads equally.
	Shapes []Shape
	// ReadRate and WriteRate are in bytes a second.
	ReadRate, WriteRate float64
	// Lookups is how many HEADs a second are made beside the load. Their loop is open in every phase.
	Lookups float64
	// PartSize, if set, makes writes multipart.
	PartSize int64

	// Hot is the bytes that readers choose among. They are written before the first phase, and
	// each later write pushes the oldest object of its class out.
	Hot int64
	// HotFor, if set, also pushes objects out by age, and has the hot set start from one of each class.
	HotFor time.Duration
	// Zipf is the exponent of popularity over recency: with 1, the newest object is read twice
	// as often as the second newest.
	Zipf float64
	// Lag, if set, takes the place of Zipf. The age of the object that a read picks is then
	// log-normal, with this median, as in the simulated day.
	Lag time.Duration
	// Once ignores Hot and Zipf: every read gets an object of its own, written beforehand.
	Once bool
	// Retire is the fate of an object that was pushed out.
	Retire Retirement

	Phases []Phase
}

// Retirement is what happens to an object that is no longer hot.
type Retirement int

// The fates.
const (
	Delete    Retirement = iota
	Overwrite            // its key is used again, so that stale bytes would show
	Leave                // it stays, unread, until the end
)

// Class is one size of object, and its share of the bytes read and written.
type Class struct {
	Size  int64
	Share float64
}

// Shape is a way of reading an object. With only a Name it is one plain GET.
type Shape struct {
	Name string
	// Streams, above 1, reads so many ranges at once: equal ones, or each of RangeSize.
	Streams   int
	RangeSize int64
	// FirstAlone asks for the other ranges only once the first has ended.
	FirstAlone bool
	// Spread sends each of those ranges to an endpoint drawn at random.
	Spread bool
	// Head asks for the object's size first.
	Head bool
	// NoBody asks for nothing after that.
	NoBody bool
	// Region asks for everything from a random offset on, and hangs up after so many bytes.
	Region int64
	// Seek asks for just so many bytes at a random offset, or for the last so many if it is negative.
	Seek int64
	// Pace limits each stream, in bytes a second.
	Pace float64
}

// The AWS CLI's and boto3's size of a part or a range, and how many they move at a time.
const (
	CLIPart        = 8 << 20
	CLIPartsAtOnce = 10
)

// AsTheCLI is how the AWS CLI reads: a HEAD, and then ranges.
func AsTheCLI() Shape {
	return Shape{Name: "cli", Head: true, Streams: CLIPartsAtOnce, RangeSize: CLIPart}
}

func (s Shape) bytesOf(size int64) int64 { return min(size, cmp.Or(s.Region, size)) }

// Phase is a stretch of steady load.
type Phase struct {
	Name   string
	Length time.Duration
	// Reads and Writes multiply the plan's rates.
	Reads, Writes float64
	// Clients, if set, closes the loop: so many clients each start an operation when their last
	// has ended. The rates then give only the proportion of reads to writes.
	Clients int
}

// Validate refuses a plan that cannot be played.
func (p Plan) Validate() error {
	if len(p.Mix) == 0 || len(p.Shapes) == 0 || p.ReadRate+p.WriteRate <= 0 {
		return errors.New("a load needs a size mix, a way of reading and a rate")
	}
	for _, class := range p.Mix {
		if class.Size <= 0 || class.Share <= 0 {
			return fmt.Errorf("sizes and shares must be positive, not %d and %g", class.Size, class.Share)
		}
	}
	if p.Lag > 0 && p.WriteRate <= 0 {
		return errors.New("a load that reads after a lag needs writes")
	}
	if p.Once && slices.ContainsFunc(p.Phases, func(phase Phase) bool { return phase.Clients > 0 }) {
		return errors.New("a load that reads each object once needs an open loop")
	}
	return nil
}

// kind is a sort of operation.
type kind struct {
	write bool
	class int
	shape Shape
}

// flow is a kind of operation, and how many of them are due each second.
type flow struct {
	kind
	perSecond float64
}

func (p Plan) share(class Class) float64 {
	var total float64
	for _, c := range p.Mix {
		total += c.Share
	}
	return class.Share / total
}

func (p Plan) flows(phase Phase) (flows []flow) {
	for i, class := range p.Mix {
		share := p.share(class)
		flows = append(flows, flow{kind{write: true, class: i}, p.WriteRate * phase.Writes * share / float64(class.Size)})
		for _, shape := range p.Shapes {
			bytesPerSecond := p.ReadRate * phase.Reads * share / float64(len(p.Shapes))
			flows = append(flows, flow{kind{class: i, shape: shape}, bytesPerSecond / float64(shape.bytesOf(class.Size))})
		}
	}
	return flows
}

// arrival is an operation that is due at a time into its phase.
type arrival struct {
	kind
	at   time.Duration
	luck float64 // picks its object
}

// schedule draws an open-loop phase: a Poisson process, given that it brings the expected
// number of each kind. Leaving that number to chance would let a few 2 GB reads more or less
// change the load from run to run.
func (p Plan) schedule(phase int) (arrivals []arrival) {
	dice, length := rand.New(rand.NewPCG(p.Seed, uint64(phase))), p.Phases[phase].Length
	for _, flow := range p.flows(p.Phases[phase]) {
		for range int(flow.perSecond*length.Seconds() + dice.Float64()) {
			arrivals = append(arrivals, arrival{flow.kind, time.Duration(dice.Float64() * float64(length)), dice.Float64()})
		}
	}
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	return arrivals
}

// lookups draws the HEADs of a phase. They come at even intervals, for objects of the first class.
func (p Plan) lookups(phase int) (arrivals []arrival) {
	dice := rand.New(rand.NewPCG(p.Seed, ^uint64(phase)))
	head := kind{shape: Shape{Name: "head", Head: true, NoBody: true}}
	for i := range int(p.Lookups * p.Phases[phase].Length.Seconds()) {
		arrivals = append(arrivals, arrival{head, time.Duration(float64(i) / p.Lookups * float64(time.Second)), dice.Float64()})
	}
	return arrivals
}

// draw picks a closed-loop client's next operation.
func draw(flows []flow, dice *rand.Rand) arrival {
	var total float64
	for _, flow := range flows {
		total += flow.perSecond
	}
	left, i := dice.Float64()*total, 0
	for ; i < len(flows)-1 && left >= flows[i].perSecond; i++ {
		left -= flows[i].perSecond
	}
	return arrival{kind: flows[i].kind, luck: dice.Float64()}
}

// popularity is the weight of the object of a class that has rank newer ones.
func (p Plan) popularity(class Class, rank int) float64 {
	if p.Lag == 0 {
		return math.Pow(float64(rank+1), -p.Zipf)
	}
	medianRank := p.Lag.Seconds() * p.WriteRate * p.share(class) / float64(class.Size)
	below := func(rank int) float64 { return math.Erf(math.Log(float64(rank)/medianRank) / math.Sqrt2) }
	return below(rank+1) - below(rank)
}

// capacities is how many objects of each class readers choose among.
func (p Plan) capacities() []int {
	counts := make([]int, len(p.Mix))
	if !p.Once {
		for i, class := range p.Mix {
			counts[i] = max(1, int(math.Round(float64(p.Hot)*p.share(class)/float64(class.Size))))
		}
		return counts
	}
	for phase := range p.Phases {
		for _, arrival := range p.schedule(phase) {
			if !arrival.write {
				counts[arrival.class]++
			}
		}
	}
	return counts
}
