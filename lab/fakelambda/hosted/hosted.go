// Package hosted is the lab's part of an instance that a real `mayfly host` runs. It does for the instance what the
// stand-in scheduler does on Lambda: it lists and counts it, and lets faults reach it.
package hosted

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/fleet/function"
	"mayfly/internal/fleet/host"
	"mayfly/internal/fleet/wire"
	"mayfly/lab/cluster/counters"
	"mayfly/lab/fakelambda/ledger"
	"mayfly/lab/fakelambda/sandbox"
)

// Settings are what `mayfly up` tells the instances of one host, as their only argument.
type Settings struct {
	Host                                int
	Prefix                              string // of its functions' names
	LedgerPath, SwitchesPath, LinksPath string
	Bandwidth                           int64 // of the host's link, in bytes a second each way; 0 is no cap
}

// Argument encodes the settings.
func (s Settings) Argument() string {
	encoded, _ := json.Marshal(s) // numbers and strings
	return string(encoded)
}

// Run serves as an instance until its host ends it.
func Run(argument string) error {
	// An instance that a fault has paused cannot notice that its host is gone.
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	var lab Settings
	if err := json.Unmarshal([]byte(argument), &lab); err != nil {
		return fmt.Errorf("not started by a host of `mayfly up`: %w", err)
	}
	own, err := host.OwnSettings()
	if err != nil {
		return err
	}
	book, err := ledger.Open(lab.LedgerPath)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(book) // its file holds the row's lock
	switches, err := counters.Open[ledger.Switches](lab.SwitchesPath)
	if err != nil {
		return err
	}
	links, err := counters.Open[ledger.HostLinks](lab.LinksPath)
	if err != nil {
		return err
	}
	row, err := book.Enter(own.Slot.Function(lab.Prefix))
	if err != nil {
		return err
	}
	card := sandbox.NewHosted(row, &book.Totals, lab.Bandwidth, &links[lab.Host].In, &links[lab.Host].Out)
	first, err := own.NewInstance(card.Dial)
	if err != nil {
		return err
	}
	second := sync.OnceValues(func() (*function.Instance, error) {
		own.Boot = own.Boot.Host().Boot(rand.Uint32())
		return own.NewInstance(card.Dial)
	})
	return host.ServeInstance(context.Background(), func(w wire.Wake) (wire.Woke, error) {
		book.Totals.Invocations.Add(1)
		time.Sleep(time.Duration(switches.ExtraDelay.Load()))
		if !row.Duplicated.Load() || rand.IntN(2) == 0 {
			return first.Invoke(w)
		}
		book.Totals.ZombieCalls.Add(1)
		zombie, err := second()
		if err != nil {
			return wire.Woke{}, err
		}
		return zombie.Invoke(w)
	})
}
