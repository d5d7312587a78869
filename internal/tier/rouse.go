package tier

import (
	"context"
	"time"

	"mayfly/internal/stripe"
)

// Rouse keeps the holders of an object's first window awake for a while.
func (t *Tier) Rouse(blobs []stripe.Blob, size int64, d time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	time.AfterFunc(d, cancel)
	s := t.newStream(ctx, blobs, 0, size, false)
	for offset := int64(0); offset < min(size, readAhead); {
		st, at := s.locate(offset)
		offset = at + int64(st.Size)
		go func() {
			for _, h := range t.locate(ctx, st, true) {
				go func() {
					if session, err := t.cfg.Hub.Wake(ctx, h.Instance); err == nil {
						context.AfterFunc(ctx, session.Close)
					}
				}()
			}
		}()
	}
}
