//go:build !race

package intentmodel

// This file models the catalog's records, and how a leader judges commands over them.

// A blob stands for one segment, and for the version or the part that is made of it.
const (
	none    = iota
	oldKey  // the key's at the start
	oldPart // the upload's only part at the start
	newBlob // the first sender's; the others follow
	blobs   = newBlob + senders
)

// Senders 0 and 1 act for clients A and B. Sender 2, if it takes part, repeats A's write on another gateway.
const senders = 3

func clientOf(sender int) int { return sender % 2 }

// The places of the records. Those up to upload are what readers see.
const (
	key = iota
	source
	part
	upload                       // 1 while it is open
	shares                       // how many versions beyond the first name oldKey
	recalled                     // 1 once no try of the first sender may take effect any more
	condemned                    // 1 if the first sender's blob is
	released                     // for each blob
	intent    = released + blobs // for each sender
	began     = intent + senders // for each client, as in catalog/fence.go
	replaced  = began + 2        // likewise
	receipt   = replaced + 2     // for each client: its write's final result
	answer    = receipt + 2      // for each sender: 8 times its last try that was judged, plus the result
	places    = answer + senders
)

// The states of an intent.
const (
	open = iota + 1
	claimed
	resolved
)

// The results of a command.
const (
	done = iota + 1
	refused
	staged
	again // overtaken, or not staged
)

type (
	records [places]int8
	changes [places]int8 // 1 more than the new value, or 0
	visible [upload + 1]int8
)

func (r *records) apply(c changes) {
	for place, value := range c {
		if value != 0 {
			r[place] = value - 1
		}
	}
}

func (r records) visible() visible { return visible(r[:]) }

// An op is a kind of write.
type op struct {
	name           string
	stages, plain  bool
	bringsBytes    bool
	reads, changes uint8 // bit sets of places
	// do is the specification. It returns false for a refusal.
	do func(v *visible, blob int8) bool
}

// disturbs reports whether the order of two ops can matter.
func (o op) disturbs(other op) bool {
	return o.changes&(other.reads|other.changes) != 0 || o.reads&other.changes != 0
}

func (o op) unstaged() op {
	o.name = "unstaged " + o.name
	o.stages = false
	return o
}

func setIf(holds bool, place *int8, to int8) bool {
	if holds {
		*place = to
	}
	return holds
}

var (
	put = op{name: "PUT", stages: true, plain: true, bringsBytes: true, changes: 1 << key,
		do: func(v *visible, blob int8) bool { return setIf(true, &v[key], blob) }}
	putIf = op{name: "conditional PUT", stages: true, bringsBytes: true, changes: 1 << key,
		do: func(v *visible, blob int8) bool { return setIf(v[key] <= oldKey, &v[key], blob) }}
	createKey = op{name: "PUT of a new key", stages: true, bringsBytes: true, changes: 1 << key,
		do: func(v *visible, blob int8) bool { return setIf(v[key] == none, &v[key], blob) }}
	putPart = op{name: "part", stages: true, bringsBytes: true, reads: 1 << upload, changes: 1 << part,
		do: func(v *visible, blob int8) bool { return setIf(v[upload] == 1, &v[part], blob) }}
	complete = op{name: "Complete", stages: true, changes: 1<<key | 1<<upload,
		do: func(v *visible, _ int8) bool {
			return setIf(v[part] == oldPart, &v[key], oldPart) && abort.do(v, none)
		}}
	copyOver = op{name: "copy", stages: true, reads: 1 << source, changes: 1 << key,
		do: func(v *visible, _ int8) bool { return setIf(v[source] != none, &v[key], v[source]) }}
	abort = op{name: "Abort", changes: 1 << upload,
		do: func(v *visible, _ int8) bool {
			return setIf(v[upload] == 1, &v[part], none) && setIf(true, &v[upload], 0)
		}}
	deleteKey = op{name: "DELETE", plain: true, changes: 1 << key,
		do: func(v *visible, _ int8) bool { return setIf(true, &v[key], none) }}
	deleteSource = op{name: "DELETE of the source", changes: 1 << source,
		do: func(v *visible, _ int8) bool { return setIf(true, &v[source], none) }}
	condemn = op{name: "the sweep", changes: 1 << condemned, do: func(*visible, int8) bool { return true }}
)

// draft is a leader's records while it fills one entry.
type draft struct {
	*model
	records
	entry changes
}

func (d *draft) set(place int, value int8) {
	d.records[place] = value
	d.entry[place] = value + 1
}

// effect is what an op does, as judged. An intent keeps it.
type effect struct {
	visible         changes
	shared, dropped int8 // blobs that gain and lose a version
	unused          int8 // a part that is given up
	needs           int8 // the blob that must be in the bucket
}

// claim is where the word must be kept that a write's bytes were stored, before the write takes effect.
type claim int

const (
	nowhere claim = iota
	inNotes
	inLog
)

func (m *model) claimOf(e effect) claim {
	switch {
	case e.visible[key] == 0, m.bug == noClaim: // a part
		return nowhere
	case m.witnessed, e.dropped != none && m.bug != overwriteInOneTrip:
		return inLog
	}
	return inNotes
}

func (m *model) plan(r records, sender int) (e effect, accepted bool) {
	o, before := m.ops[clientOf(sender)], r.visible()
	after := before
	if !o.do(&after, int8(newBlob+sender)) || o.bringsBytes && sender == 0 && r[condemned] == 1 {
		return e, false
	}
	for place, value := range after {
		if value != before[place] || o.changes&(1<<place) != 0 {
			e.visible[place] = value + 1
		}
	}
	for _, place := range []int{key, source} {
		if e.visible[place] != 0 {
			e.dropped = before[place]
			e.needs = after[place]
		}
	}
	if o.reads&(1<<source) != 0 {
		e.shared = after[key]
	}
	if before[part] != after[part] && before[part] != after[key] {
		e.unused = before[part]
		e.needs = after[part]
	}
	return e, true
}

func (d *draft) show(e effect) {
	for place, value := range e.visible {
		if value != 0 {
			d.set(place, value-1)
		}
	}
}

func (d *draft) count(e effect) {
	if e.shared != none {
		d.set(shares, d.records[shares]+1)
	}
	if e.dropped == oldKey && d.records[shares] > 0 {
		d.set(shares, d.records[shares]-1)
	} else if e.dropped != none {
		d.set(released+int(e.dropped), 1)
	}
	if e.unused != none {
		d.set(released+int(e.unused), 1)
	}
}

// settle begins every entry.
func (d *draft) settle(l *leader) {
	for sender := range senders {
		if d.records[intent+sender] != resolved || d.bug == noHandover && !l.staged[sender] {
			continue
		}
		d.set(intent+sender, 0)
		d.set(receipt+clientOf(sender), done)
		d.show(l.effects[sender])
		if d.bug != earlyCount {
			d.count(l.effects[sender])
		}
	}
}

// inTheWay lists the senders whose open intents an op would disturb.
func (d *draft) inTheWay(o op) (others []int) {
	for sender := range senders {
		theirs := d.ops[clientOf(sender)]
		if d.bug == readsUnwatched {
			theirs.reads = 0
			o.reads = 0
		}
		if theirs.bringsBytes && d.bug != sweepUnwatched {
			theirs.reads |= 1 << condemned
		}
		if state := d.records[intent+sender]; (state == open || state == claimed) && o.disturbs(theirs) {
			others = append(others, sender)
		}
	}
	return others
}

// overtaken is the fence.
func (d *draft) overtaken(s *state, sender int) bool {
	client := clientOf(sender)
	return d.ops[client].disturbs(d.ops[1-client]) && d.records[began+1-client] >= s.senders[sender].wanted
}

func (d *draft) raise(place int, s *state, sender int) {
	place += clientOf(sender)
	d.set(place, max(d.records[place], s.senders[sender].began))
}

// stage opens an intent, or does nothing.
func (d *draft) stage(s *state, l *leader, sender int) int8 {
	o := d.ops[clientOf(sender)]
	e, accepted := d.plan(d.records, sender)
	ended := d.records[receipt+clientOf(sender)] != 0 || sender == 0 && d.records[recalled] == 1
	if !accepted || ended || l.voided[sender] && d.bug != voidForgotten || len(d.inTheWay(o)) > 0 || d.overtaken(s, sender) {
		return again
	}
	d.set(intent+sender, open)
	d.raise(began, s, sender)
	if d.bug == earlyReplace && o.plain {
		d.raise(replaced, s, sender)
	}
	l.effects[sender] = e
	l.staged[sender] = true
	return staged
}

// recall is the first command of a repeat.
func (d *draft) recall() int8 {
	if d.records[receipt] == done {
		return done
	}
	d.set(intent, 0)
	if d.bug != recallOnlyAsks {
		d.set(recalled, 1)
	}
	return again
}

func (d *draft) commit(s *state, sender int) int8 {
	client := clientOf(sender)
	o := d.ops[client]
	e, accepted := d.plan(d.records, sender)
	idle := !accepted || e.dropped == none && e.needs == none && o.plain
	for _, other := range d.inTheWay(o) {
		if !idle || d.bug != idleCancelsNothing {
			d.set(intent+other, 0)
		}
	}
	if first := d.records[receipt+client]; first != 0 {
		return first
	}
	switch {
	case sender == 0 && d.records[recalled] == 1:
		return again
	case !d.overtaken(s, sender) || idle:
		d.raise(began, s, sender)
		d.show(e)
		d.count(e)
		if !accepted {
			return refused
		}
		if o.plain {
			d.raise(replaced, s, sender)
		} else if o.changes == condemn.changes {
			d.set(condemned, 1)
		}
	case !o.plain || d.records[replaced+1-client] <= s.senders[sender].began: // or else it gives way, by Thomas's write rule
		return again
	}
	d.set(receipt+client, done)
	return done
}
