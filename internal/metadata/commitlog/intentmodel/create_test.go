package intentmodel

// This file models a CreateMultipartUpload that is answered before its command is logged. See catalog/promises.go.

import "testing"

type creation struct {
	incarnation, stamp int8 // of the bucket, which is 0 while that is deleted, and of the key's version

	looked, answered, gatewayDied bool
	idIncarnation, idStamp        int8
	sent                          bool // so the leader may be asked for its promise, or given the command, at any time
	inRaft, queued                bool
	catalogLost                   bool

	open, receipt, expired bool
	openIn, openStamp      int8
	ended                  bool
	wrong                  string
}

type creationFlaw string

const (
	unremembered    creationFlaw = "the log does not remember the command"
	outlivesReceipt creationFlaw = "the id is still good when the log has forgotten the command"
	stampWhenLogged creationFlaw = "the upload gets the stamp that its key has when it is logged"
	anyIncarnation  creationFlaw = "the command does not name the bucket's incarnation"
	noRevival       creationFlaw = "a request that finds no upload does not send the command"
	notInRaft       creationFlaw = "the gateway answers before raft has the command"
	notInherited    creationFlaw = "a new leader does not queue what raft has"
	notResent       creationFlaw = "the gateway does not send the command again"
	notMerged       creationFlaw = "a listing leaves out what only raft has"
	mergesEnded     creationFlaw = "a listing does not look for the receipt"
	alwaysListed    creationFlaw = "the upload is listed even after the catalog has been lost"
	neverTooLate    creationFlaw = "a first request finds the upload however late it comes"
)

func (f creationFlaw) judge(c *creation) {
	c.queued = false
	c.inRaft = false
	if c.receipt && f != unremembered || c.expired && f != outlivesReceipt {
		return
	}
	c.receipt = !c.expired
	if c.incarnation == 0 || c.incarnation != c.idIncarnation && f != anyIncarnation {
		return
	}
	c.open = true
	c.openIn, c.openStamp = c.incarnation, c.idStamp
	if f == stampWhenLogged {
		c.openStamp = c.stamp
	}
}

func (f creationFlaw) steps(c creation, step func(string, func(*creation))) {
	when := func(possible bool, what string, change func(*creation)) {
		if possible {
			step(what, change)
		}
	}
	unjudged := !c.receipt && !c.expired
	owed := c.answered && !c.ended && c.incarnation == c.idIncarnation
	when(!c.looked && c.incarnation == 1, "the gateway looks the key up", func(c *creation) {
		c.looked, c.sent = true, true
		c.idIncarnation, c.idStamp = c.incarnation, c.stamp
	})
	when(c.sent && !c.expired, "the leader promises, and its reply is lost", func(c *creation) { c.inRaft, c.queued = true, true })
	when(c.sent && !c.expired && !c.gatewayDied, "the leader promises, and the gateway answers", func(c *creation) {
		c.inRaft, c.queued, c.answered = c.inRaft || f != notInRaft, true, true
	})
	when(c.sent, "a copy of the command is judged", f.judge)
	when(c.looked, "the gateway dies", func(c *creation) { c.gatewayDied = true })
	when(true, "the leader dies", func(c *creation) { c.queued = c.inRaft && f != notInherited })
	when(true, "the catalog is lost", func(c *creation) { c.catalogLost, c.inRaft, c.queued = true, false, false })
	when(c.stamp == 1, "the key is written", func(c *creation) { c.stamp = 2 })
	when(c.incarnation == 1, "the bucket is deleted", func(c *creation) { c.incarnation, c.open = 0, false })
	when(c.incarnation == 0, "another bucket takes its name", func(c *creation) { c.incarnation = 2 })
	// Commands expire by entries, so one that a leader has queued, or a gateway still sends, has been judged long before.
	resending := unjudged && !c.gatewayDied && f != notResent
	when(c.looked && !c.queued && !resending, "the command expires", func(c *creation) { c.expired, c.receipt = true, false })
	when(c.answered && !c.open, "a request finds no record", func(c *creation) {
		if unjudged && !c.inRaft && f != noRevival {
			f.judge(c)
		}
		excused := c.catalogLost && c.gatewayDied && c.expired && f != neverTooLate
		if owed && !c.open && !(unjudged && c.inRaft) && !excused {
			c.wrong = "an acknowledged upload is gone"
		}
	})
	when(c.answered && c.open, "the upload ends", func(c *creation) { c.open, c.ended = false, true })
	merged := c.inRaft && !c.expired && (!c.receipt || f == mergesEnded) && c.incarnation == c.idIncarnation && f != notMerged
	when(owed && !c.open && !merged && (!c.catalogLost || f == alwaysListed), "uploads are listed", func(c *creation) {
		c.wrong = "a listing lacks an acknowledged upload"
	})
	when(c.ended && merged, "uploads are listed", func(c *creation) { c.wrong = "a listing has an upload that has ended" })
}

func (c creation) whatIsWrong() string {
	switch {
	case c.open && c.ended:
		return "an upload that has ended is back"
	case c.open && c.openIn != c.idIncarnation:
		return "another bucket has the upload"
	case c.open && c.openStamp != c.idStamp:
		return "a copy onto itself could undo a write that came after the Create"
	}
	return c.wrong
}

// check returns a shortest trace to a wrong state, if there is one.
func (f creationFlaw) check() (states int, trace string) {
	start := creation{incarnation: 1, stamp: 1}
	traces := map[creation]string{start: ""}
	for waiting := []creation{start}; len(waiting) > 0; waiting = waiting[1:] {
		from := waiting[0]
		if wrong := from.whatIsWrong(); wrong != "" {
			return len(traces), traces[from] + wrong
		}
		f.steps(from, func(what string, change func(*creation)) {
			next := from
			change(&next)
			if _, seen := traces[next]; !seen {
				traces[next] = traces[from] + what + "; "
				waiting = append(waiting, next)
			}
		})
	}
	return len(traces), ""
}

func TestAPromisedCreateKeepsThePromises(t *testing.T) {
	states, trace := creationFlaw("").check()
	if t.Log(states, "states"); trace != "" {
		t.Error(trace)
	}
}

// The last two show that what docs/limits.md gives up is real.
func TestEachRuleOfACreateIsNeeded(t *testing.T) {
	for _, f := range []creationFlaw{
		unremembered, outlivesReceipt, stampWhenLogged, anyIncarnation, noRevival, notInRaft, notInherited, notResent, notMerged, mergesEnded, alwaysListed, neverTooLate,
	} {
		if _, trace := f.check(); trace == "" {
			t.Errorf("nothing goes wrong if %s", f)
		} else {
			t.Logf("%s: %s", f, trace)
		}
	}
}
