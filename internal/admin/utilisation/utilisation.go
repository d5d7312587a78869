// Package utilisation says how full a gateway is, as one number for an autoscaler, and how
// many gateways a cluster should therefore have.
//
// The number is the share in use of the gateway's scarcest resource. It rises only with
// what another gateway would relieve, so a slow bucket, slow instances or slow clients do
// not raise it by themselves. Nothing in the store depends on it. See journal/runs/the-bill.md.
package utilisation

import "math"

// See journal/runs/the-bill.md for Spare.
const (
	// Target is the utilisation to keep gateways under. The rest is for bursts, which set the
	// slowest reads, and for the load's growth while a new machine starts. See journal/the-peak.md.
	Target = 0.55
	// Spare gateways are kept beyond those that the load needs, so that one may die.
	Spare = 1
)

// Shares is how much of each resource was in use, where 1 is all of it.
type Shares struct {
	// Processor is the process's time, over that of the cores that it may use.
	Processor float64 `json:"processor"`
	// Network is the bytes of the busier direction, over what the link could have carried.
	Network float64 `json:"network"`
	// Memory is the share of the time in which a request waited for buffers. Bytes in use would
	// not do: read-ahead and the cache take whatever is free, and give it back when asked.
	Memory float64 `json:"memory"`
}

// Utilisation is the share of the scarcest resource.
func (s Shares) Utilisation() float64 { return max(s.Processor, s.Network, s.Memory) }

// Wanted is how many gateways to run, given the sum of the utilisations of those that run now.
// For example, four at 0.8 carry 3.2, which takes six at the target; with the spare, seven.
func Wanted(total float64) int { return max(1, int(math.Ceil(total/Target))) + Spare }

// Capacity is what a gateway's machine gives it.
type Capacity struct {
	Cores float64
	// Link is in bytes a second, each way.
	Link float64
}

// Usage is what a gateway has used over some time.
type Usage struct {
	Seconds          float64
	ProcessorSeconds float64
	Received, Sent   float64 // bytes
	// ShortSeconds is the time in which a request waited for memory.
	ShortSeconds float64
}

// Shares returns zeros if no time has passed.
func (u Usage) Shares(c Capacity) Shares {
	if u.Seconds <= 0 {
		return Shares{}
	}
	return Shares{
		Processor: u.ProcessorSeconds / (c.Cores * u.Seconds),
		Network:   max(u.Received, u.Sent) / (c.Link * u.Seconds),
		Memory:    u.ShortSeconds / u.Seconds,
	}
}

func (u Usage) minus(earlier Usage) Usage {
	return Usage{
		Seconds:          u.Seconds - earlier.Seconds,
		ProcessorSeconds: u.ProcessorSeconds - earlier.ProcessorSeconds,
		Received:         u.Received - earlier.Received,
		Sent:             u.Sent - earlier.Sent,
		ShortSeconds:     u.ShortSeconds - earlier.ShortSeconds,
	}
}
