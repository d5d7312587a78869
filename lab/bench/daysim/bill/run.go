package bill

import "time"

// The assumptions of docs/guide/cost.md that a short run cannot measure. They are Terms' defaults.
const (
	usualGatewayHour = 0.70
	usualStoredGB    = 60_000
)

// BusyLogPuts is how many PUTs the commit log makes in a second at the whole peak's rate of commands, or any higher one.
// The rows of tasks in "mayfly bench writes" measure it. See journal/request-fees.md.
const BusyLogPuts = 115

// PerGB is what real processes were measured to use for each GB that clients read or wrote.
type PerGB struct {
	InstanceGBSeconds, Calls, RefusedCalls float64
	Puts, Gets, Lists                      float64
	AgentCoreSeconds                       float64
	// CrossingGB is what passed between zones.
	CrossingGB float64
}

// Hour prices an hour in which clients move so many GB a second, through gateways whose links
// come to so many Gbit/s. Nothing is modelled, so none of the simulation's corrections apply.
func (u PerGB) Hour(gbPerSecond, gatewayGbit float64) []Item {
	gb := gbPerSecond * time.Hour.Seconds()
	item := func(name string, dollars float64) Item { return Item{name, Dollars{PeakHour: dollars}} }
	return []Item{
		item("instances' time", gb*u.InstanceGBSeconds*lambdaGBSecond),
		item("calls, and their endpoint", gb*(u.Calls*lambdaCall+(u.Calls+u.RefusedCalls)*callGB*endpointGB)+endpointHour),
		item("bucket: PUTs and listings", gb*(u.Puts+u.Lists)*s3Write),
		item("bucket: GETs", gb*u.Gets*s3Read),
		item("traffic between zones", gb*u.CrossingGB*crossZoneGB),
		item("gateways", gatewayGbit*1e9/8/gatewayLink*usualGatewayHour),
		item("storage, catalog and agents' cores", usualStoredGB*s3GBHour+catalogMembers*catalogMemberHour+gbPerSecond*u.AgentCoreSeconds*coreHour),
	}
}

// RequestFees prices so many requests to a bucket, in dollars.
func RequestFees(puts, gets, lists float64) float64 { return (puts+lists)*s3Write + gets*s3Read }
