// Package oldcatalog is the catalog of formats 1 to 6, whose logs hold requests and not outcomes.
//
// It is a frozen copy of their judge. Clients were told what each request did, so a replay must reach the
// very state that the log's writer had. Nothing here may follow a change in package catalog, except
// convert.go, which turns that state into today's records. Only the coding of single fields is shared, since no format has changed that.
//
// The first byte of an old entry or record is the lowest format that has all its fields. Builds between
// formats 6 and 7 wrote such logs too, with a 7 there.
package oldcatalog

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"
)

// receiptSweep is the number of entries between sweeps of old receipts.
const receiptSweep = 64

// Position says how far the catalog has got. An old manifest holds it as JSON.
type Position struct {
	Number  uint64 // of the last entry applied in full
	Hash    Hash   // of the last entry that was not void
	Stamp   uint64 // commands judged so far
	Horizon uint64
	Objects int64
	Bytes   int64
}

// Catalog keeps its records on disk, since there may be gigabytes of them.
type Catalog struct {
	state
	dir string
}

// Open returns a catalog without records, at a position. It empties dir first, and Close removes it.
func Open(dir string, at Position) (*Catalog, error) {
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	db, err := pebble.Open(dir, &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20, CacheSize: 256 << 20, Logger: quiet{pebble.DefaultLogger}})
	if err != nil {
		return nil, err
	}
	return &Catalog{state{db: db, head: at}, dir}, nil
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// Close removes the records.
func (c *Catalog) Close() error { return errors.Join(c.db.Close(), os.RemoveAll(c.dir)) }

// Load stores a record of a checkpoint. Several calls may run at once.
func (c *Catalog) Load(key, value []byte) error { return c.db.Set(key, value, pebble.NoSync) }

// Apply judges the commands of the next entry.
func (c *Catalog) Apply(e Entry) error {
	if e.Number != c.head.Number+1 {
		return fmt.Errorf("log entry %d cannot follow %d", e.Number, c.head.Number)
	}
	if e.Previous == c.head.Hash {
		for _, command := range e.Commands {
			c.judge(command, e.Number)
		}
		c.head.Hash = e.Hash
	}
	c.head.Number = e.Number
	c.forgetOutlived()
	if e.Number%receiptSweep == 0 && e.Number > CommandLife {
		c.clear(keyRange{receiptsAt(e.Number - CommandLife - receiptSweep), receiptsAt(e.Number - CommandLife)})
	}
	return c.err
}

// judge skips a command that has a receipt. It was logged twice, or the checkpoint holds the first part of its entry.
func (s *state) judge(command Command, entry uint64) {
	key := command.ID.receiptKey()
	if command.ID.Seen+CommandLife < entry || s.get(key) != nil {
		return
	}
	s.head.Stamp++
	_ = s.perform(command) // a refusal, which nobody waits for any more
	s.put(key, []byte{format})
}
