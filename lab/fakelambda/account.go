package fakelambda

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const unreserved = -1

var validName = regexp.MustCompile(`^[a-zA-Z0-9_-]{1,64}$`)

// configuration is one revision of a function. It never changes once a function points to it.
type configuration struct {
	memoryMiB   int64
	timeout     time.Duration
	environment map[string]string
	codeSHA256  string
	role        string // only reported back
	vpc         vpc
}

// function is a name that can be invoked. The account's lock guards it.
type function struct {
	config               *configuration
	reserved             int // concurrency, or unreserved
	inFlight             int
	invokes              *rate.Limiter // nil unless this function's own rate is limited
	lastCall             time.Time     // or when it was created
	activeAt             time.Time     // it is pending until then, being new or having been inactive
	updatedAt            time.Time     // an update is in progress until then
	failed, updateFailed bool          // how its creation and its last update end
	tags                 map[string]string
	deleted              bool // its record stays, for the calls that are still running
}

// account holds the functions and their quotas, and decides which calls are admitted.
type account struct {
	prefix            string
	defaults          *configuration
	defaultReserved   int
	quota             int
	limitFunctionRate bool
	burstOfOne        bool // a function's calls must be evenly spaced
	fullSubnet        string
	timeScale         float64
	opened            time.Time
	invokes           *rate.Limiter

	mu        sync.Mutex
	functions map[string]*function
	inFlight  int
}

func newAccount(c *Command, defaults configuration) *account {
	return &account{
		prefix: c.Prefix, defaults: &defaults, defaultReserved: max(c.ReservedConcurrency, unreserved),
		quota: c.AccountConcurrency, limitFunctionRate: c.LimitFunctionRate || c.Profile != "brief",
		burstOfOne: c.Profile == "rough", fullSubnet: c.FullSubnet, timeScale: c.TimeScale, opened: time.Now(),
		invokes:   perSecond(invokesPerUnit * c.AccountConcurrency),
		functions: map[string]*function{},
	}
}

func perSecond(calls int) *rate.Limiter { return rate.NewLimiter(rate.Limit(calls), calls) }

// find returns the function, or nil. The caller holds the lock.
func (a *account) find(name string) *function {
	fn := a.functions[name]
	if fn != nil && fn.deleted {
		return nil
	}
	if fn == nil && a.prefix != "" && strings.HasPrefix(name, a.prefix) && validName.MatchString(name) {
		fn = &function{config: a.defaults, lastCall: a.opened}
		a.setReserved(fn, a.defaultReserved)
		a.functions[name] = fn
	}
	return fn
}

func (a *account) setReserved(fn *function, units int) {
	fn.reserved = units
	if a.limitFunctionRate && units > 0 {
		fn.invokes = perSecond(invokesPerUnit * units)
		if a.burstOfOne {
			fn.invokes.SetBurst(1)
		}
	}
}

// with calls do on the named function, under the lock.
func (a *account) with(name string, do func(*function) *apiError) *apiError {
	a.mu.Lock()
	defer a.mu.Unlock()
	fn := a.find(name)
	if fn == nil {
		return &apiError{http.StatusNotFound, "ResourceNotFoundException", "Function not found: " + arn(name), ""}
	}
	return do(fn)
}

// admit takes a unit of concurrency for one invocation; release gives it back.
func (a *account) admit(name string) *apiError {
	return a.with(name, func(fn *function) *apiError {
		state := a.noteCall(fn)
		switch {
		case !a.invokes.Allow():
			return throttled("FunctionInvocationRateLimitExceeded")
		case state == pending, state == failed:
			return errInState(state)
		case state == inactive:
			return &apiError{http.StatusBadGateway, "ResourceNotReadyException", "Resources for the function are being restored.", ""}
		case fn.reserved != unreserved && fn.inFlight >= fn.reserved:
			return throttled("ReservedFunctionConcurrentInvocationLimitExceeded")
		case a.inFlight >= a.quota:
			return throttled("ConcurrentInvocationLimitExceeded")
		case fn.invokes != nil && !fn.invokes.Allow():
			return throttled("ReservedFunctionInvocationRateLimitExceeded")
		}
		fn.inFlight++
		a.inFlight++
		return nil
	})
}

func (a *account) release(name string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.functions[name].inFlight--
	a.inFlight--
}

// current returns the configuration of a function that is known to exist.
func (a *account) current(name string) *configuration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.functions[name].config
}

func (a *account) create(name string, config *configuration, tags map[string]string) *apiError {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !validName.MatchString(name) {
		return invalid(fmt.Sprintf("%q is not a function name", name))
	}
	if a.find(name) != nil {
		return &apiError{http.StatusConflict, "ResourceConflictException", "Function already exist: " + name, ""}
	}
	fn := &function{config: config, reserved: unreserved, lastCall: time.Now(), tags: tags}
	fn.activeAt, fn.failed = a.settle(config)
	if deleted := a.functions[name]; deleted != nil {
		fn.inFlight = deleted.inFlight
	}
	a.functions[name] = fn
	return nil
}

// delete frees the name and its concurrency. Idle instances are reclaimed in their own time.
func (a *account) delete(name string) *apiError {
	return a.with(name, func(fn *function) *apiError {
		fn.deleted = true
		fn.reserved = unreserved
		return nil
	})
}

// namesAfter lists in order the functions whose names follow marker.
func (a *account) namesAfter(marker string) (names []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for name, fn := range a.functions {
		if name > marker && !fn.deleted {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (a *account) reserve(name string, units int) *apiError {
	return a.with(name, func(fn *function) *apiError {
		total := units
		for _, other := range a.functions {
			if other != fn {
				total += max(other.reserved, 0)
			}
		}
		if units < 0 || a.quota-total < leastUnreserved {
			return invalid(fmt.Sprintf("Specified ReservedConcurrentExecutions for function decreases account's "+
				"UnreservedConcurrentExecution below its minimum value of [%d].", leastUnreserved))
		}
		a.setReserved(fn, units)
		return nil
	})
}
