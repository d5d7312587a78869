package worth

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"mayfly/internal/admin/audit"
	"mayfly/internal/datapath/trace"
)

// Tally is the sum of some requests.
type Tally struct {
	// These are of clients' requests, each counted once by the node that faced the client.
	Requests, Refused       int64
	S3Reads, S3Writes       int64 // what plain S3 would charge for
	BytesRead, BytesWritten int64
	Wait                    Wait
	// These are of what gateways did, for clients and for agents.
	Sent          trace.Sources
	CrossingBytes int64
	Work          audit.Work
	// First and Last are in Unix milliseconds, and 0 while there is no request.
	First, Last int64
}

func (t *Tally) add(u *Tally) {
	t.Requests += u.Requests
	t.Refused += u.Refused
	t.S3Reads += u.S3Reads
	t.S3Writes += u.S3Writes
	t.BytesRead += u.BytesRead
	t.BytesWritten += u.BytesWritten
	t.Wait = t.Wait.plus(u.Wait, 1)
	for source, bytes := range u.Sent {
		t.Sent[source] += bytes
	}
	t.CrossingBytes += u.CrossingBytes
	t.Work = t.Work.Plus(u.Work)
	t.First = min(cmp.Or(t.First, u.First), cmp.Or(u.First, t.First))
	t.Last = max(t.Last, u.Last)
}

// requestSize is the bytes that cost a gateway about as much as one request does.
const requestSize = 128 << 10

// load is what shares out the machines' cost.
func (t *Tally) load() float64 {
	return float64(t.Sent.Total() + t.BytesWritten + t.Requests*requestSize)
}

// Label says whose requests a tally has: those for BUCKET/KEY, or if it is Folded, for some names that begin so.
type Label struct {
	Name   string
	Folded bool
}

// Tallies are those of one hour.
type Tallies map[Label]*Tally

func (all Tallies) add(label Label, t *Tally) {
	if all[label] == nil {
		all[label] = &Tally{}
	}
	all[label].add(t)
}

// fold leaves at most so many tallies, by joining names under the prefix that they have in common. At each fork of the
// names, every branch gets an equal share of that number. So a run of a million files costs its neighbours no detail.
func (all Tallies) fold(most int) {
	all.foldSorted(slices.SortedFunc(maps.Keys(all), func(a, b Label) int { return strings.Compare(a.Name, b.Name) }), most)
}

func (all Tallies) foldSorted(labels []Label, most int) (left int) {
	if len(labels) <= most {
		return len(labels)
	}
	first, last := labels[0].Name, labels[len(labels)-1].Name
	common := 0
	for common < min(len(first), len(last)) && first[common] == last[common] {
		common++
	}
	branches := branchesAt(labels, common)
	if len(branches) > most || len(branches) == 1 {
		sum := &Tally{}
		for _, label := range labels {
			sum.add(all[label])
			delete(all, label)
		}
		all[Label{strings.Clone(first[:common]), true}] = sum
		return 1
	}
	slices.SortFunc(branches, func(a, b []Label) int { return len(a) - len(b) }) // what the small ones leave goes to the large
	for i, branch := range branches {
		left += all.foldSorted(branch, (most-left)/(len(branches)-i))
	}
	return left
}

// branchesAt cuts sorted labels where their byte at an offset differs.
func branchesAt(labels []Label, offset int) (branches [][]Label) {
	next := func(l Label) string { return l.Name[offset:min(offset+1, len(l.Name))] }
	from := 0
	for i := 1; i <= len(labels); i++ {
		if i == len(labels) || next(labels[i]) != next(labels[from]) {
			branches = append(branches, labels[from:i])
			from = i
		}
	}
	return branches
}
