package fakelambda

import (
	"net/http"
	"slices"
	"time"
)

// functionState is in Lambda's words. The callers of all in this file hold the account's lock.
type functionState string

const (
	pending  functionState = "Pending"
	active   functionState = "Active"
	failed   functionState = "Failed"
	inactive functionState = "Inactive"
)

func (a *account) scaled(d time.Duration) time.Duration {
	return time.Duration(float64(d) / a.timeScale)
}

func (a *account) stateOf(fn *function) functionState {
	switch {
	case time.Now().Before(fn.activeAt):
		return pending
	case fn.failed:
		return failed
	case time.Since(fn.lastCall).Seconds()*a.timeScale >= inactiveAfter.Seconds():
		return inactive
	}
	return active
}

// noteCall returns the state in which a call finds a function. A call to an inactive one starts its return.
func (a *account) noteCall(fn *function) functionState {
	found := a.stateOf(fn)
	fn.lastCall = time.Now()
	if found == inactive {
		fn.activeAt = fn.lastCall.Add(a.scaled(reactivation))
	}
	return found
}

// settle returns when a configuration that is accepted now will have been carried out, and whether that fails.
func (a *account) settle(config *configuration) (at time.Time, fails bool) {
	if len(config.vpc.SubnetIds) == 0 {
		return time.Now(), false
	}
	return time.Now().Add(a.scaled(settling)), slices.Contains(config.vpc.SubnetIds, a.fullSubnet)
}

// update begins one. If it is going to fail, the function stays as it is.
func (a *account) update(fn *function, config *configuration) *apiError {
	if s := a.stateOf(fn); s == pending || s == failed {
		return errInState(s)
	}
	if time.Now().Before(fn.updatedAt) {
		return errConflict("An update is in progress.")
	}
	fn.updatedAt, fn.updateFailed = a.settle(config)
	if !fn.updateFailed {
		fn.config = config
	}
	return nil
}

func (a *account) describeState(fn *function, reply map[string]any) {
	const fullCode, full = "SubnetOutOfIPAddresses", "The subnet has no free addresses."
	reply["State"] = a.stateOf(fn)
	switch reply["State"] {
	case failed:
		reply["StateReasonCode"] = fullCode
		reply["StateReason"] = full
	case inactive:
		reply["StateReasonCode"] = "Idle"
	}
	switch {
	case time.Now().Before(fn.updatedAt):
		reply["LastUpdateStatus"] = "InProgress"
	case fn.updateFailed:
		reply["LastUpdateStatus"] = "Failed"
		reply["LastUpdateStatusReasonCode"] = fullCode
		reply["LastUpdateStatusReason"] = full
	default:
		reply["LastUpdateStatus"] = "Successful"
	}
}

func errInState(s functionState) *apiError {
	return errConflict("The function is currently in the following state: " + string(s))
}

func errConflict(why string) *apiError {
	return &apiError{http.StatusConflict, "ResourceConflictException", "The operation cannot be performed at this time. " + why, ""}
}
