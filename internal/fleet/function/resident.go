package function

import "mayfly/internal/fleet/wire"

// NewResident returns an empty instance for a host, where nothing is frozen or billed. After its first
// invocation it stays awake and answers on its sockets, and it may take several invocations at once.
func NewResident(boot wire.Boot, capacity int64, dial Dial) (*Instance, error) {
	in, err := New(capacity, dial)
	if err != nil {
		return nil, err
	}
	in.boot = boot
	in.resident = true
	return in, nil
}
