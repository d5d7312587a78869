//go:build !race

package intentmodel

import "slices"

// This file lists the steps that each node can take.

// What has become of a blob's segment.
const (
	sent = iota + 1
	stored
	plugged
	collected
	lost
)

const mostFaults = 2

type state struct {
	senders  [senders]sender
	clients  [2]client
	segments [blobs]int8
	logged   view       // what the whole log makes of the records
	catalogs [2]catalog // the current one, and one that it has replaced
	leaders  [mostFaults + 1]leader
	faults   int8
	orders   uint8 // bit set of the orders that fit all that was seen; see observe

	noted     [senders]bool // the claims that the members' disks hold
	notesLost bool
	conceded  bool    // a rebuild has met the one case that the protocol gives up
	backedUp  [2]int8 // for each client, 1 more than the receipt that a backup holds, once one was made
}

type client struct {
	begun, gaveUp bool // the latter before the other client began
	told          int8
}

type sender struct {
	try, began, wanted int8
	sawBytes           bool
	lostBefore         bool // the bucket had lost the bytes that it names when it began
}

// view is the records, with the effects that their intents keep.
type view struct {
	records
	effects [senders]effect
}

type entry struct {
	changes
	effects [senders]effect
	by      uint8         // bit set of the leaders that take it for their own
	voids   [senders]bool // the intents that it cancels
	held    bool          // until raft has those verdicts
}

func (v *view) append(e entry) {
	v.apply(e.changes)
	for sender := range senders {
		if e.changes[intent+sender] == open+1 {
			v.effects[sender] = e.effects[sender]
		} else if v.records[intent+sender] == 0 {
			v.effects[sender] = effect{}
		}
	}
}

type queue struct {
	length  int8
	entries [2]entry
}

func (q *queue) push(e entry) {
	q.entries[q.length] = e
	q.length++
}

func (q *queue) pop() entry {
	first := q.entries[0]
	*q = queue{q.length - 1, [2]entry{q.entries[1]}}
	return first
}

type catalog struct {
	view
	head        int8
	ready       bool          // its rebuild has ended
	unpublished queue         // entries in the bucket
	voided      [senders]bool // raft's verdicts, for as long as an entry may yet log them
}

type leader struct {
	view
	live       bool
	catalog    int8
	deposed    bool // another has changed the head, so it can publish nothing
	outbid     bool // another has taken its next number, so its entries are void
	staged     [senders]bool
	voided     [senders]bool // as its catalog had them when it began
	resolution changes       // on its way through raft
	sent       queue         // entries on their way to the bucket
}

// next takes the description of a step, and returns a copy of the state for the step to change.
type next func(what string, who int) *state

func (m *model) senderSteps(s *state, i int, next next) {
	c, me, o := s.clients[clientOf(i)], s.senders[i], m.ops[clientOf(i)]
	now := &s.catalogs[0]
	if s.segments[newBlob+i] == sent {
		next("sender %d's segment lands", i).segments[newBlob+i] = stored
	}
	waits := c.told == 0 && !c.gaveUp && (i > 0 || s.senders[2].try == 0)
	if me.try == 0 {
		if now.ready && waits && (i < 2 || m.repeats && c.begun) {
			t := next("sender %d begins", i)
			t.clients[clientOf(i)].begun = true
			t.senders[i] = sender{try: 1, began: now.head, wanted: now.head, sawBytes: !o.stages}
			t.senders[i].lostBefore = o.stages && !o.bringsBytes && s.segments[m.mayLose] == lost
			if o.bringsBytes && o.stages {
				t.segments[newBlob+i] = sent
			} else if o.bringsBytes {
				t.segments[newBlob+i] = stored
			}
		}
		return
	}
	for k, from := range s.catalogs {
		result := from.records[answer+i] - 8*me.try
		switch {
		case !from.ready || !waits || result <= 0:
		case result == done || result == refused:
			next("sender %d answers", i).clients[clientOf(i)].told = result
		case me.sawBytes && now.ready && me.try < 3:
			t := next("sender %d asks its client again, and commits plainly", i)
			t.senders[i].try++
			t.senders[i].wanted = now.head
		}
		if _, accepted := m.plan(from.records, i); i == 2 && k == 0 && me.try == 1 && result == again && waits && from.ready && !accepted {
			next("sender %d refuses from what it reads", i).clients[0].told = refused
		}
		if waits && s.catalogs[k].records[intent+i] == resolved {
			next("sender %d answers for its resolution", i).clients[clientOf(i)].told = done
		}
	}
	if i < 2 && waits && !s.clients[1-i].begun {
		next("client %d gives up", i).clients[i].gaveUp = true
	}
}

// seal has a leader fill an entry, and send it.
func (m *model) seal(s *state, i int, fill func(*draft)) {
	l := &s.leaders[i]
	d := &draft{model: m, records: l.records}
	d.settle(l)
	before := d.records
	fill(d)
	e := entry{changes: d.entry, by: 1 << i}
	for sender := range senders {
		e.voids[sender] = before[intent+sender] != 0 && d.records[intent+sender] == 0
		e.held = e.held || e.voids[sender] && m.bug != voidOnlyLogged
		if e.changes[intent+sender] == open+1 {
			e.effects[sender] = l.effects[sender]
		}
	}
	l.append(e)
	l.sent.push(e)
}

func (m *model) judgeSteps(s *state, i int, next next) {
	l := &s.leaders[i]
	published := &s.catalogs[l.catalog]
	room := !l.outbid && l.sent.length+published.unpublished.length < 2
	for who, from := range s.senders {
		state := l.records[intent+who]
		claim := m.claimOf(l.effects[who])
		ripe := state == claimed || state == open && claim != inLog
		own := l.staged[who] || m.bug == resolvesInherited
		if ripe && own && (from.sawBytes || m.bug == noLook && from.lostBefore) && published.records[intent+who] == state && !l.deposed && l.resolution == (changes{}) {
			t := next("leader %d takes a resolution", i)
			if state == open && claim == inNotes && l.catalog == 0 && m.bug != noNote {
				t.noted[who] = true
			}
			l := &t.leaders[i]
			d := draft{model: m, records: l.records}
			d.set(intent+who, resolved)
			d.show(l.effects[who])
			if m.bug == earlyCount {
				d.count(l.effects[who])
			}
			l.records = d.records
			l.resolution = d.entry
		}
		if !room {
			continue
		}
		if l.records[answer+who]/8 < from.try {
			t := next("a leader judges sender %d", who)
			m.seal(t, i, func(d *draft) {
				if who == 2 && from.try == 1 {
					d.set(answer+who, 8+d.recall())
				} else if m.ops[clientOf(who)].stages && int(from.try) == 1+who/2 {
					d.set(answer+who, 8*from.try+d.stage(t, &t.leaders[i], who))
				} else {
					d.set(answer+who, 8*from.try+d.commit(t, who))
				}
			})
		}
		if state == open && claim == inLog && from.sawBytes {
			m.seal(next("a leader logs sender %d's claim", who), i, func(d *draft) { d.set(intent+who, claimed) })
		}
		if state == open || state == claimed {
			m.seal(next("leader %d cancels a stale intent", i), i, func(d *draft) { d.set(intent+who, 0) })
		} else if state != 0 {
			m.seal(next("leader %d settles", i), i, func(*draft) {})
		}
	}
}

// lead has a leader start from what the current catalog holds.
func (m *model) lead(s *state, i int) {
	c := &s.catalogs[0]
	s.leaders[i] = leader{view: c.view, voided: c.voided, live: true, outbid: c.unpublished.length > 0}
}

func (s *state) swapHead(by int) {
	for i := range s.leaders {
		if l := &s.leaders[i]; i != by && l.live && l.catalog == s.leaders[by].catalog {
			l.deposed = true
			l.resolution = changes{}
		}
	}
}

// takeNumber is told which leaders have won the log's next number.
func (s *state) takeNumber(by uint8) {
	for i := range s.leaders {
		if l := &s.leaders[i]; by&(1<<i) != 0 {
			l.sent.pop()
		} else if l.live {
			l.outbid = true
			l.sent = queue{}
		}
	}
}

func (s *state) land(e entry, catalog int8) {
	s.takeNumber(e.by)
	s.logged.append(e)
	s.catalogs[0].unpublished.push(e)
	if catalog == 1 && !s.catalogs[0].ready { // see history/takeover.go
		s.catalogs[1].unpublished.push(e)
	}
}

func (m *model) logSteps(s *state, i int, next next) {
	l := &s.leaders[i]
	if e := l.sent.entries[0]; l.sent.length > 0 && !e.held && s.catalogs[0].unpublished.length < 2 {
		next("an entry of leader %d lands", i).land(e, l.catalog)
		for k, other := range s.leaders[:i] {
			twin := other.sent.entries[0]
			if twin.by = e.by; twin == e && other.sent.length > 0 && other.catalog == l.catalog {
				twin.by |= 1 << k
				next("an entry of leader %d lands, and an earlier leader has made the very same", i).land(twin, l.catalog)
			}
		}
	}
	if l.deposed {
		return
	}
	for at, e := range l.sent.entries {
		if e.held {
			t := next("leader %d publishes that an intent is void", i)
			t.leaders[i].sent.entries[at].held = false
			for sender, void := range e.voids {
				t.catalogs[l.catalog].voided[sender] = t.catalogs[l.catalog].voided[sender] || void
			}
			if m.bug != voidKeepsHead {
				t.swapHead(i)
			}
			break
		}
	}
	if l.resolution != (changes{}) {
		t := next("leader %d publishes the resolution", i)
		if m.bug != resolutionKeepsHead {
			t.swapHead(i)
		}
		t.catalogs[l.catalog].apply(l.resolution)
		t.leaders[i].resolution = changes{}
		if m.bug != resolutionLate {
			return
		}
	}
	waiting := s.catalogs[l.catalog].unpublished
	if own := waiting.entries[0].by&(1<<i) != 0; waiting.length > 0 && (own || l.catalog == 0) {
		t := next("leader %d publishes an entry", i)
		c := &t.catalogs[l.catalog]
		c.append(c.unpublished.pop())
		c.head = min(c.head, max(s.senders[0].wanted, s.senders[1].wanted, s.senders[2].wanted)) + 1 // only the order matters
		t.swapHead(i)
		if !own {
			m.lead(t, i)
		}
	}
}

func (m *model) rebuildSteps(s *state, next next) {
	c := &s.catalogs[0]
	switch {
	case c.unpublished.length > 0:
		c := &next("rebuild %d replays an entry", int(s.faults)).catalogs[0]
		c.append(c.unpublished.pop())
	case c.effects != [senders]effect{} && m.bug != noVerdict && m.bug != unloggedVerdict:
		t := next("rebuild %d logs its verdicts", int(s.faults))
		e := entry{changes: m.verdicts(t)}
		t.takeNumber(0)
		t.logged.append(e)
		t.catalogs[0].append(e)
	default:
		t := next("rebuild %d ends", int(s.faults))
		if m.bug == unloggedVerdict {
			t.catalogs[0].append(entry{changes: m.verdicts(t)})
		}
		t.catalogs[0].ready = true
		t.noted = [senders]bool{}
		m.lead(t, int(s.faults))
	}
}

func (m *model) verdicts(s *state) changes {
	c := &s.catalogs[0]
	d := draft{model: m, records: c.records}
	for sender, e := range c.effects {
		state, segment := c.records[intent+sender], &s.segments[e.needs]
		if state == 0 {
			continue
		}
		d.set(intent+sender, 0)
		if state != open || *segment == stored || s.noted[sender] && m.bug != notesUnread {
			d.show(e)
			d.count(e)
			if m.bug != noReceipt {
				d.set(receipt+clientOf(sender), done)
			}
		} else if *segment == sent && m.bug != noPlug {
			*segment = plugged
		} else if *segment == lost && s.notesLost && !m.witnessed && e.visible[key] != 0 && e.dropped == none {
			s.conceded = m.bug != nothingConceded // the key had no version, and has none now
		}
	}
	return d.entry
}

func (m *model) faultSteps(s *state, next next) {
	for blob, segment := range s.segments {
		if segment == stored && blob == int(m.mayLose) {
			next("the bucket loses segment %d", blob).segments[blob] = lost
		}
	}
	if int(s.faults) == m.faults {
		return
	}
	fault := int(s.faults) + 1
	old := s.catalogs[0]
	if old.ready {
		t := next("leader %d takes over", fault)
		t.faults++
		m.lead(t, fault)
	}
	checkpoint := old.view // it may hold resolutions that the log lacks
	for _, e := range old.unpublished.entries {
		checkpoint.append(e)
	}
	for _, from := range []view{s.logged, checkpoint} {
		t := next("rebuild %d begins without the notes, and the old catalog runs on", fault)
		t.rebuildFrom(from)
		t.noted = [senders]bool{}
		t.notesLost = m.mayLose != none
		if m.mayLose == none { // or else the notes make no difference
			continue
		}
		t = next("rebuild %d begins with the notes, and the old catalog has stopped", fault)
		t.rebuildFrom(from)
		for i := range t.leaders {
			t.leaders[i].deposed = t.leaders[i].live
			t.leaders[i].resolution = changes{}
		}
	}
}

func (s *state) rebuildFrom(from view) {
	s.faults++
	s.catalogs = [2]catalog{{view: from, head: s.catalogs[0].head}, s.catalogs[0]}
	for i := range s.leaders {
		if l := &s.leaders[i]; l.live && l.catalog == 0 {
			l.catalog = 1
		} else {
			*l = leader{}
		}
	}
}

// backupStep reads the log. It waits until that has a verdict on every intent.
func (m *model) backupStep(s *state, next next) {
	undecided := s.logged.effects != [senders]effect{}
	if !m.backsUp || s.backedUp != [2]int8{} || undecided && m.bug != backupDecides && m.bug != backupIgnores {
		return
	}
	t := next("backup %d is made", 0)
	for client := range t.backedUp {
		t.backedUp[client] = s.logged.records[receipt+client] + 1
		if e := s.logged.effects[client]; m.bug == backupDecides && s.segments[e.needs] == stored {
			t.backedUp[client] = done + 1
		}
		if s.clients[client].told == done && t.backedUp[client] != done+1 {
			t.backedUp[client] = lacksAcknowledged
		}
	}
}

const lacksAcknowledged = -1

func (m *model) steps(s *state, next next) {
	for i := range s.senders {
		m.senderSteps(s, i, next)
	}
	for i := range s.leaders {
		if s.leaders[i].live {
			m.judgeSteps(s, i, next)
			m.logSteps(s, i, next)
		}
	}
	if !s.catalogs[0].ready {
		m.rebuildSteps(s, next)
	}
	m.backupStep(s, next)
	m.faultSteps(s, next)
}

// hurry takes the steps that can hide no flaw by coming early, and forgets what can no longer matter.
func (m *model) hurry(s *state) {
	for _, c := range s.catalogs {
		for i := range s.senders {
			own := s.segments[newBlob+i] == stored
			earlier := !m.ops[clientOf(i)].bringsBytes && s.senders[i].try > 0 && s.segments[m.mayLose] != lost
			s.senders[i].sawBytes = s.senders[i].sawBytes || own || earlier
		}
		for blob, segment := range s.segments {
			v := c.visible()
			swept := blob == newBlob && c.records[condemned] == 1 && v[key] != newBlob && v[part] != newBlob
			if c.ready && segment == stored && (c.records[released+blob] == 1 || swept) {
				s.segments[blob] = collected
			}
		}
	}
	for i, l := range s.leaders {
		if l.deposed && l.outbid {
			s.leaders[i] = leader{}
		}
	}
	for c := range s.catalogs {
		for sender := range senders {
			s.catalogs[c].voided[sender] = s.catalogs[c].voided[sender] && s.mayYetCancel(c, sender)
		}
	}
	if int(s.faults) == m.faults && !m.backsUp {
		s.logged = view{}
	}
}

// mayYetCancel reports whether an entry that cancels a sender's intent may yet be applied to a catalog.
func (s *state) mayYetCancel(catalog, sender int) bool {
	cancels := func(q queue) bool { return q.entries[0].voids[sender] || q.entries[1].voids[sender] }
	return cancels(s.catalogs[catalog].unpublished) || slices.ContainsFunc(s.leaders[:], func(l leader) bool { return cancels(l.sent) })
}
