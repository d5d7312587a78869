package bill

import "math"

// What real processes use, with TLS on every link and uploads in parts. A GB is one that a client
// reads or writes, in Larkspur's ratio of 25 to 6. journal/runs/the-bill.md has the runs.
const (
	gatewayCoreSecondsPerGB = 3.1
	gatewaySentGBPerGB      = 1.3
	agentCoreSecondsPerGB   = 1.0

	// callError is real calls over the model's.
	callError = 1.1
	// listsPerSecond are the checks of the log's history and of the epoch record.
	listsPerSecond = 0.8
	// sweepSecondsPerSegment is how long the collector takes to list the bucket.
	sweepSecondsPerSegment = 18e-6
	// commandsPerBurst share an entry of the log however idle it is: the parts of an upload come
	// together, and their confirmations wait for company.
	commandsPerBurst = 2.5
)

// These were estimated, and not measured.
const (
	// putHedges and getHedges are the extra copies of slow requests, for each request. They are
	// two fifths of what package backing allows, since the real bucket's tail is not known.
	putHedges = 0.02
	getHedges = 0.05
	// callGB is one invocation with its answer: signed headers with a role's token, the
	// gateways' addresses and the cluster's certificate.
	callGB = 3e3 / 1e9
	// lookupGB is what one request of a client moves between gateways and catalog members.
	lookupGB = 2e3 / 1e9
)

// These follow from the product's constants, in packages commitlog and gc.
const (
	entryGapSeconds = 0.010
	mostEntries     = 50 // a second
	entryCopies     = 2
	entryHedges     = 0.05
	marksPerSecond  = 4

	// A checkpoint is due when the commands since the last, with eight more for each entry, are
	// a quarter of the objects. It writes each MiB of the catalog twice. So its cost for each
	// command does not depend on the catalog's size.
	commandsPerEntryInCheckpoint = 8
	catalogBytesPerObject        = 376
	checkpointPutsPerCommand     = 4 * 2 * catalogBytesPerObject / float64(1<<20)

	keysPerList = 1000
)

// commands counts, beside the writes' own, one for the deletion of each object.
func (u Usage) commands() float64 { return u.Commits + u.Objects }

// entries is how many the appender writes. It sends one as soon as a command waits, but leaves
// a gap between two. Bursts arrive at random, so with chance exp(-rate*gap) none has come by the
// gap's end, and the appender waits 1/rate more.
func (u Usage) entries() float64 {
	rate := u.commands() / commandsPerBurst / u.Seconds
	if rate == 0 {
		return 0
	}
	return u.Seconds * min(mostEntries, 1/(entryGapSeconds+math.Exp(-rate*entryGapSeconds)/rate))
}

func (u Usage) logPuts() float64 {
	return u.entries()*entryCopies*(1+entryHedges) + min(u.entries(), marksPerSecond*u.Seconds)
}

func (u Usage) checkpointPuts() float64 {
	return (u.commands() + commandsPerEntryInCheckpoint*u.entries()) * checkpointPutsPerCommand
}

// lists is mostly the collector's sweep, which lists every segment. It then rests for five
// minutes, or twenty times as long as it took beyond ten seconds.
func (p period) lists() float64 {
	took := p.storedSegments * sweepSecondsPerSegment
	sweeps := p.Seconds / (took + max(300, 20*(took-10)))
	return sweeps*p.storedSegments/keysPerList + listsPerSecond*p.Seconds
}
