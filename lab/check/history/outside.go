package history

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"mayfly/lab/cluster/labapi"
)

// outsideSlack is how far a fault from outside may have begun or ended from the time that is
// given for it. It allows for the clocks of two machines, and for a command to reach one.
const outsideSlack = time.Second

// LoadFaults replaces the history's faults with a JSON list of some that struck from outside, such as
//
//	[{"role": "gateway", "action": "cut", "victims": ["gateway-0"], "from": 1799170000.5, "to": 1799170015.5}]
//
// Roles and actions are those of the lab API, and times are Unix seconds. Gateways and agents
// are numbered from 0, in the order in which the run was given their endpoints.
func (h *History) LoadFaults(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var listed []struct {
		Role     labapi.Role
		Action   labapi.Action
		Victims  []string
		From, To float64
	}
	if err := json.Unmarshal(data, &listed); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	start, err := time.Parse(time.RFC3339Nano, h.Start)
	if err != nil {
		return err
	}
	at := func(unix float64) Time { return time.UnixMilli(int64(unix * 1000)).Sub(start) }
	h.Faults = nil
	for i, f := range listed {
		h.Faults = append(h.Faults, Fault{
			Fault: labapi.Fault{Role: f.Role, Action: f.Action}, Victims: f.Victims, Episode: fmt.Sprint("fault ", i+1),
			Asked: at(f.From) - outsideSlack, Began: at(f.From) + outsideSlack, Undoing: at(f.To) - outsideSlack, Undone: at(f.To) + outsideSlack,
		})
	}
	return nil
}
