package cluster

import (
	"encoding/json"
	"net/netip"
)

// firstMachinePort takes the place of --port on a Machine.
const firstMachinePort = 9000

// Machine is a place for a node other than loopback, such as a network namespace.
type Machine struct {
	Address netip.Addr
	// Enter is the start of a command line that executes the rest there, in the same process.
	Enter []string
}

// Machines places nodes by their names: backing, scheduler, catalog-0, gateway-0, agent-0 and so on.
type Machines map[string]Machine

// UnmarshalText reads the flag.
func (m *Machines) UnmarshalText(text []byte) error {
	return json.Unmarshal(text, (*map[string]Machine)(m))
}
