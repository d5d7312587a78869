//go:build !race

package intentmodel

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"testing"
)

var moreFaults = flag.Int("more-faults", 0, "faults to add to each run of the model; one takes minutes")

type model struct {
	ops       [2]op
	faults    int
	absent    bool // the key holds nothing at the start
	repeats   bool // A's agent may send its write to a second gateway
	witnessed bool // the bucket is not S3, so every version's claim is logged
	mayLose   int8 // the segment that the bucket may lose
	backsUp   bool
	bug       bug
}

func (m model) String() string {
	return fmt.Sprintf("%s and %s, absent %t, repeats %t, witnessed %t, may lose %d, backup %t",
		m.ops[0].name, m.ops[1].name, m.absent, m.repeats, m.witnessed, m.mayLose, m.backsUp)
}

func TestStagedWritesKeepThePromises(t *testing.T) {
	models := []model{
		{ops: [2]op{put, putIf.unstaged()}, faults: 1},
		{ops: [2]op{put, createKey.unstaged()}, faults: 1, absent: true},
		{ops: [2]op{complete, putPart.unstaged()}, faults: 1},
		{ops: [2]op{complete, putPart.unstaged()}, faults: 1, absent: true},
		{ops: [2]op{copyOver, deleteSource}, faults: 1, absent: true, mayLose: oldKey},
		{ops: [2]op{put, deleteKey}, faults: 1, mayLose: newBlob},
		{ops: [2]op{put, deleteKey}, faults: 1, absent: true, mayLose: newBlob},
		{ops: [2]op{put, deleteKey}, faults: 1, absent: true, witnessed: true, mayLose: newBlob},
		{ops: [2]op{complete, abort}, witnessed: true, mayLose: oldPart},
		{ops: [2]op{complete, abort}, faults: 1, absent: true, mayLose: oldPart},
		{ops: [2]op{put, deleteKey}, faults: 1, absent: true, backsUp: true},
		{ops: [2]op{put, deleteKey}, repeats: true},
		{ops: [2]op{createKey, deleteKey}, repeats: true, absent: true},
	}
	stageable := []op{put, putIf, putPart, complete, copyOver}
	for i, first := range stageable {
		for _, second := range slices.Concat(stageable[i:], []op{put.unstaged(), putIf.unstaged(), deleteKey, deleteSource, abort, condemn}) {
			models = append(models, model{ops: [2]op{first, second}}, model{ops: [2]op{first, second}, absent: true})
		}
	}
	for _, m := range models {
		m.faults = min(m.faults+*moreFaults, mostFaults)
		t.Run(m.String(), func(t *testing.T) {
			t.Parallel()
			states, trace := m.check()
			t.Log(states, "states")
			if trace != "" {
				t.Error(trace)
			}
		})
	}
}

type bug string

const (
	earlyCount          bug = "a resolution counts shares and releases"
	voidOnlyLogged      bug = "an entry cancels an intent before raft has that verdict"
	voidKeepsHead       bug = "a void verdict leaves the head as it was"
	resolutionKeepsHead bug = "a resolution leaves the head as it was"
	voidForgotten       bug = "a new leader stages a write that raft has as void"
	noPlug              bug = "a rebuild does not plug a missing segment"
	noVerdict           bug = "a rebuilt catalog cancels stale intents before its verdicts"
	earlyReplace        bug = "an intent counts as a plain write that took effect"
	noHandover          bug = "only the leader that made a resolution logs it"
	noReceipt           bug = "a rebuild's verdict leaves no receipt"
	unloggedVerdict     bug = "a rebuild serves without logging its verdicts"
	recallOnlyAsks      bug = "a repeat does not stop the first try"
	resolvesInherited   bug = "a leader resolves an intent that another has staged"
	resolutionLate      bug = "an entry is published ahead of an earlier resolution"
	idleCancelsNothing  bug = "a command that changes nothing cancels nothing"
	readsUnwatched      bug = "an intent outlives what it has only read"
	sweepUnwatched      bug = "an intent outlives the condemning of its blob"
	noClaim             bug = "a version is resolved without a claim"
	overwriteInOneTrip  bug = "an overwrite's claim is only noted"
	noNote              bug = "a new key is resolved before its claim is noted"
	notesUnread         bug = "a rebuild ignores the claims in the notes"
	nothingConceded     bug = "no write is ever lost with its segment, the catalog and the notes"
	noLook              bug = "a Complete is resolved although its look has failed"
	backupDecides       bug = "a backup holds each intent whose bytes are there"
	backupIgnores       bug = "a backup leaves out the intents"
)

func TestEachRuleIsNeeded(t *testing.T) {
	for _, m := range []model{
		{bug: earlyCount, ops: [2]op{putIf, deleteSource}},
		{bug: voidOnlyLogged, ops: [2]op{put, createKey.unstaged()}, faults: 1, absent: true},
		{bug: voidKeepsHead, ops: [2]op{put, createKey.unstaged()}, faults: 1, absent: true},
		{bug: resolutionKeepsHead, ops: [2]op{put, createKey.unstaged()}, faults: 1, absent: true},
		{bug: voidForgotten, ops: [2]op{put, createKey.unstaged()}, faults: 1, absent: true},
		{bug: noPlug, ops: [2]op{put, deleteKey}, faults: 1, absent: true},
		{bug: noVerdict, ops: [2]op{put, deleteKey}, faults: 1},
		{bug: earlyReplace, ops: [2]op{put, deleteKey}, repeats: true},
		{bug: noHandover, ops: [2]op{put, deleteKey}, faults: 2, absent: true},
		{bug: noReceipt, ops: [2]op{putIf, deleteKey}, faults: 1},
		{bug: recallOnlyAsks, ops: [2]op{createKey, deleteKey}, repeats: true},
		{bug: unloggedVerdict, ops: [2]op{put, putIf.unstaged()}, faults: 1},
		{bug: resolvesInherited, ops: [2]op{put, createKey.unstaged()}, faults: 1, absent: true},
		{bug: resolutionLate, ops: [2]op{put, deleteKey}},
		{bug: idleCancelsNothing, ops: [2]op{put, deleteKey}, absent: true},
		{bug: readsUnwatched, ops: [2]op{copyOver, deleteSource}, absent: true},
		{bug: readsUnwatched, ops: [2]op{complete, putPart.unstaged()}},
		{bug: sweepUnwatched, ops: [2]op{putPart, condemn}},
		{bug: noClaim, ops: [2]op{put, abort}, faults: 1, absent: true, witnessed: true, mayLose: newBlob},
		{bug: overwriteInOneTrip, ops: [2]op{put, abort}, faults: 1, mayLose: newBlob},
		{bug: noNote, ops: [2]op{put, abort}, faults: 1, absent: true, mayLose: newBlob},
		{bug: notesUnread, ops: [2]op{put, abort}, faults: 1, absent: true, mayLose: newBlob},
		{bug: nothingConceded, ops: [2]op{put, abort}, faults: 1, absent: true, mayLose: newBlob},
		{bug: noLook, ops: [2]op{complete, deleteSource}, absent: true, mayLose: oldPart},
		{bug: backupDecides, ops: [2]op{put, abort}, absent: true, backsUp: true},
		{bug: backupIgnores, ops: [2]op{put, abort}, absent: true, backsUp: true},
	} {
		t.Run(string(m.bug), func(t *testing.T) {
			t.Parallel()
			states, trace := m.check()
			if trace == "" {
				t.Errorf("none of %d states of %v is wrong", states, m)
			}
			t.Log(trace)
		})
	}
}

// orders are those in which the clients' writes can have taken effect so far.
var orders = [][]int{{}, {0}, {1}, {0, 1}, {1, 0}}

// observe reads the catalog, keeps the orders that fit that and the answers, and says what is wrong.
func (m *model) observe(s *state, start visible) string {
	for i, order := range orders[1:] {
		before := slices.IndexFunc(orders, func(o []int) bool { return slices.Equal(o, order[:len(order)-1]) })
		if s.orders&(1<<before) != 0 && s.clients[order[len(order)-1]].begun {
			s.orders |= 2 << i
		}
	}
	for i, order := range orders {
		if !m.fits(s, start, order) {
			s.orders &^= 1 << i
		}
	}
	seen := s.catalogs[0].visible()
	for _, blob := range seen[:upload] {
		if s.catalogs[0].ready && blob != none && s.segments[blob] != stored && s.segments[blob] != lost {
			return "a reader finds a record without its bytes"
		}
	}
	for c, client := range s.clients {
		now := &s.catalogs[0]
		switch {
		case client.told == done && s.senders[c].lostBefore:
			return "a write is acknowledged whose bytes were lost before it began"
		case s.backedUp[c] == lacksAcknowledged:
			return "a backup lacks a write that was acknowledged before it"
		case s.backedUp[c] == done+1 && s.logged.records[receipt+c] != done && s.logged.records[intent+c] == 0 && now.ready:
			return "a backup has a write that the log has cancelled"
		}
	}
	if s.orders == 0 {
		return "a write is lost, is made twice, or undoes one that began after it was given up"
	}
	return ""
}

func (m *model) fits(s *state, want visible, order []int) bool {
	var results [2]int8
	for i, c := range order {
		before := want
		results[c] = refused
		swept := m.ops[1-c].changes == condemn.changes && i == 1 && m.ops[c].bringsBytes
		if !swept && m.ops[c].do(&want, int8(newBlob+c)) {
			results[c] = done
		}
		if i == 1 && s.clients[c].gaveUp && s.clients[1-c].told == done && m.ops[c].disturbs(m.ops[1-c]) && want != before {
			return false
		}
	}
	for c, client := range s.clients {
		if client.told != 0 && client.told != results[c] {
			return false
		}
	}
	seen := s.catalogs[0].visible()
	for place, blob := range seen {
		if blob == newBlob+2 { // a repeat has the same bytes
			seen[place] = newBlob
		}
	}
	return seen == want || !s.catalogs[0].ready
}

// path is the steps that led to a state, the last one first.
type path struct {
	before *path
	what   string
	who    int
}

func (p *path) String() string {
	if p == nil {
		return "\n"
	}
	return p.before.String() + fmt.Sprintf(p.what, p.who) + "\n"
}

// check searches breadth first, and returns a shortest trace to a wrong state, if there is one.
func (m *model) check() (states int, trace string) {
	type node struct {
		state
		*path
	}
	start := view{records: records{key: oldKey, source: oldKey, shares: 1, part: oldPart, upload: 1}}
	if m.absent {
		start.records[key] = none
		start.records[shares] = 0
	}
	first := &node{state: state{segments: [blobs]int8{oldKey: stored, oldPart: stored}, logged: start, orders: 1}}
	first.catalogs[0] = catalog{view: start, head: 1, ready: true}
	m.lead(&first.state, 0)

	seed, seen := maphash.MakeSeed(), map[uint64]bool{}
	var scratch state
	for waiting := []*node{first}; len(waiting) > 0 && trace == ""; waiting = waiting[1:] {
		from := waiting[0]
		waiting[0] = nil
		var taken path
		// A step changes its state after this has returned, so each call files the step before.
		step := func(what string, who int) *state {
			if taken.what != "" && !scratch.conceded {
				m.hurry(&scratch)
				wrong := m.observe(&scratch, start.visible())
				if hash := maphash.Comparable(seed, scratch); !seen[hash] {
					seen[hash] = true
					waiting = append(waiting, &node{scratch, new(taken)})
				}
				if wrong != "" {
					trace = taken.String() + wrong
				}
			}
			scratch = from.state
			taken = path{from.path, what, who}
			return &scratch
		}
		m.steps(&from.state, step)
		step("", 0)
	}
	return len(seen), trace
}
