package health

// What the design and the stand-ins assume of the platform.
const (
	AssumedWakeUpMs  = 13.0 // the median
	AssumedBandwidth = 75e6 // bytes a second
	AssumedCallRate  = 10.0 // a second, for one function
	AssumedCallBurst = 10
)

// A measurement is a problem only if it is this many times worse than assumed. At three times
// its assumed length, a wake-up takes about as long as the bucket does to answer.
const (
	wakeUpTolerance = 3
	rateTolerance   = 2
)

// Trial is what `mayfly doctor` saw when it used the store.
type Trial struct {
	Steps []Step `json:"steps"`
	// Platform is nil if the trial did not get that far.
	Platform *Platform `json:"platform"`
}

// Step is one thing that a trial did.
type Step struct {
	Name  string  `json:"name"`
	Ms    float64 `json:"ms"`
	Error string  `json:"error,omitempty"`
	// OfMemory marks a step whose failure would only slow a client down.
	OfMemory bool `json:"-"`
}

// Platform is what one gateway measured on the instances that hold a trial's object.
type Platform struct {
	// Unread has the reason for each gateway that could not read the object from its instances.
	// If this gateway is among them, it has measured nothing.
	Unread map[string]string `json:"unread,omitempty"`
	// OnHosts says that the instances never sleep and have no limit on calls, so only Bandwidth means anything.
	OnHosts bool `json:"on_hosts,omitempty"`

	// WakeUps counts the instances that were found asleep. The next three figures are about them.
	WakeUps        int     `json:"wake_ups"`
	MedianWakeUpMs float64 `json:"median_wake_up_ms"`
	WorstWakeUpMs  float64 `json:"worst_wake_up_ms"`
	SocketsKept    int     `json:"sockets_kept"`
	// Bandwidth is that of the fastest instance tried, or 0 if none sent all that was asked.
	Bandwidth float64 `json:"bytes_per_second"`
	// Calls is nil if the functions were in use, so that the limit was shared with others.
	Calls *CallLimit `json:"call_limit"`
}

// CallLimit is how one function took calls that came as fast as it answered them.
type CallLimit struct {
	Burst   int     `json:"burst"`      // calls taken before the first refusal
	Limited bool    `json:"limited"`    // there was one
	Rate    float64 `json:"per_second"` // calls taken after it
}

// JudgeTrial returns the problems that a trial shows.
func JudgeTrial(t Trial) []Problem {
	var l list
	for _, step := range t.Steps {
		l.addIf(step.Error != "" && !step.OfMemory, TrialFailed, "The trial could not %s: %s", step.Name, step.Error)
		l.addIf(step.Error != "" && step.OfMemory, NotInMemory, "The trial could not %s: %s", step.Name, step.Error)
	}
	p := t.Platform
	if p == nil {
		return l
	}
	l.addIf(p.MedianWakeUpMs > wakeUpTolerance*AssumedWakeUpMs, SlowWakeUp,
		"An instance takes %.0f ms to wake, so a small read gains little over the bucket", p.MedianWakeUpMs)
	l.addIf(p.Bandwidth > 0 && p.Bandwidth < AssumedBandwidth/rateTolerance, LowBandwidth,
		"An instance sends only %.0f MB/s, so reads take longer and cost more", p.Bandwidth/1e6)
	if calls := p.Calls; calls != nil {
		l.addIf(calls.Limited && calls.Rate < AssumedCallRate/rateTolerance, LowCallLimit,
			"A function takes only %.1f calls a second, so reads wait for their instances", calls.Rate)
	}
	// Now and then one socket is replaced for a reason of its own.
	l.addIf(2*p.SocketsKept < p.WakeUps, SocketsLost, "%d of %d sockets did not survive a freeze", p.WakeUps-p.SocketsKept, p.WakeUps)
	return l
}
