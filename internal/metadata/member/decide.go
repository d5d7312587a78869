package member

import (
	"slices"
	"time"

	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/identity/lineage"
)

// How long each kind of trouble must last before a member acts on it. These
// serve speed alone: acting too early costs a rebuild, never an answer.
const (
	// silentTimeout: too few voters answer, but a silent member may be one.
	silentTimeout = 3 * time.Second
	// electionTimeout: enough voters answer, and still there is no leader.
	electionTimeout = 10 * time.Second
	// strayTimeout: the others have a leader, and this voter does not hear it.
	strayTimeout = 6 * time.Second
	// turnDelay is added for each member with an earlier name, so that one
	// founds at a time, and the next steps in if it cannot reach the bucket.
	turnDelay = 2 * time.Second
)

// Status is what a member tells the others about itself.
type Status struct {
	// Name was "name" before format 3. Older members know nothing of Format, but ignore a member
	// without the name that they expect. So members of two formats never share an epoch.
	Name string `json:"member"`
	// Format is the store's format that it writes.
	Format int `json:"format"`
	// Setup is the same for all who were given the same names, peer addresses and secret.
	Setup string `json:"setup"`
	// Boot is drawn afresh by every process.
	Boot string `json:"boot"`
	// Client is where it serves etcd's API.
	Client string `json:"client"`
	// Store is what it knows of the bucket that it was given.
	Store identity.Store `json:"store"`
	// Epoch is the epoch that it is in or is joining; 0 for none.
	Epoch uint64 `json:"epoch"`
	// Highest is the highest epoch that this process has ever been in.
	Highest uint64 `json:"highest"`
	Voter   bool   `json:"voter"`
	// Led says that it votes, and hears from a leader or is one.
	Led bool `json:"led"`
	// BucketTrouble says why it cannot use the bucket, if it cannot.
	BucketTrouble string `json:"bucket_trouble,omitempty"`
	// Delay is how late its small calls have lately been, in nanoseconds. Slow means that this is far more than the others'.
	Delay time.Duration `json:"delay"`
	Slow  bool          `json:"slow,omitempty"`
	// Note is the last that it has seen of the store's history, if it has.
	Note *lineage.Note `json:"note,omitempty"`
	// Space is set if it has caught up, and has tables.
	Space *Space `json:"space,omitempty"`
	// Record is set if it is a founder of its epoch.
	Record *EpochRecord `json:"charter,omitempty"`
}

// step is what a member does next. At most one field is set.
type step struct {
	join  *Status      // ask this member's epoch for a new identity
	adopt *EpochRecord // become a founder of this epoch
	found bool         // record a new epoch for the members that answered
}

// decider chooses a member's steps. It does no I/O and reads no clock.
type decider struct {
	size int // of the full membership

	served  uint64 // the highest epoch seen with a leader; all lower ones are dead
	trouble trouble
	lasted  time.Duration
}

// trouble identifies what is being waited out. Any change restarts the wait.
type trouble struct {
	timeout time.Duration
	epoch   uint64
}

// next takes the member's own status, those of the others that answered, and
// the time since the last call.
func (d *decider) next(self Status, others []Status, elapsed time.Duration) step {
	all := append([]Status{self}, others...)
	led := d.bestLed(all)
	record := invitation(self, others)
	switch {
	case led != nil && led.Epoch == self.Epoch:
		if self.Led || !self.Voter {
			d.clearTrouble()
			return step{}
		}
		strayedForLong := d.timedOut(trouble{strayTimeout, self.Epoch}, elapsed)
		if strayedForLong {
			return step{join: led}
		}
		return step{}
	case record != nil && record.Epoch >= d.served && (led == nil || led.Epoch == record.Epoch):
		d.clearTrouble()
		return step{adopt: record}
	case led != nil:
		d.clearTrouble()
		return step{join: led}
	case len(all) < quorum(d.size):
		d.clearTrouble()
		return step{}
	default:
		return step{found: d.timedOut(d.leaderless(all), elapsed)}
	}
}

// bestLed returns a member that has a leader in an epoch not known to be dead.
func (d *decider) bestLed(all []Status) *Status {
	var best *Status
	for i, s := range all {
		if s.Led && s.Epoch >= d.served {
			best = &all[i]
			d.served = s.Epoch
		}
	}
	return best
}

// invitation returns the newest epoch record that self may still take up.
func invitation(self Status, others []Status) *EpochRecord {
	var newest *EpochRecord
	for _, s := range others {
		if invites(s.Record, self) && (newest == nil || s.Record.Epoch > newest.Epoch) {
			newest = s.Record
		}
	}
	return newest
}

// leaderless says how long all[0] should wait for an election before it founds.
func (d *decider) leaderless(all []Status) trouble {
	var t trouble
	for _, s := range all {
		t.epoch = max(t.epoch, s.Epoch)
	}
	voters := 0
	for _, s := range all {
		if s.Voter && s.Epoch == t.epoch || slices.ContainsFunc(all, func(o Status) bool { return invites(o.Record, s) }) {
			voters++
		}
		if s.Name < all[0].Name {
			t.timeout += turnDelay
		}
	}
	switch {
	case voters >= quorum(d.size):
		t.timeout += electionTimeout
	case len(all) < d.size:
		t.timeout += silentTimeout
	}
	return t
}

// timedOut reports whether the same trouble has outlasted its timeout.
func (d *decider) timedOut(t trouble, elapsed time.Duration) bool {
	if t == d.trouble {
		d.lasted += elapsed
	} else {
		d.trouble = t
		d.lasted = 0
	}
	return d.lasted >= t.timeout
}

func (d *decider) clearTrouble() {
	d.trouble = trouble{}
	d.lasted = 0
}

func quorum(size int) int { return size/2 + 1 }
