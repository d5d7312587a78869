package linked

// This file commits a change's record to the log while the bucket is at work, so that its client waits for both at once.
//
// The record tells which attempt of which call a request was, and when it was signed. It is what refuses an earlier
// request that comes late, although its client seems to wait. Such a request could undo this change only if it is behind
// it in the key's line, and there it looks for the record (Client.Admit). So the record need not come before the change,
// but only before the lock is released and the client is answered.

import (
	"context"
	"fmt"

	"mayfly/internal/object"
)

// record is a call of Client.Record that runs in the background.
type record struct {
	commit func() error
	done   chan struct{}
	err    error
}

func startRecord(client Client, names []string) *record {
	r := &record{done: make(chan struct{}), commit: func() error { return client.Record(names) }}
	go func() {
		defer close(r.done)
		if names != nil {
			r.err = r.commit()
		}
	}()
	return r
}

// mend comes before a change is sent. If the record has failed by then, as in an election at the start of a long
// upload, it is tried once more, and nothing is sent unless that succeeds.
func (r *record) mend() error {
	select {
	case <-r.done:
		if r.err != nil {
			r.err = r.commit()
		}
		return r.err
	default:
		return nil
	}
}

func (r *record) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return fmt.Errorf("%w: the change could not be recorded in time", object.ErrUnavailable)
	}
}
