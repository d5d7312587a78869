package payload

import (
	"bytes"
	"crypto/md5"
	"hash"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"mayfly/internal/s3api/hashlanes"
)

// heldHash takes nothing until it is let go.
type heldHash struct {
	hash.Hash
	letGo chan struct{}
}

func (h heldHash) Write(p []byte) (int, error) {
	<-h.letGo
	return h.Hash.Write(p)
}

func TestBodiesRunAheadOfTheirHashesOnlyAsFarAsTheyCanBorrow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bodies, shared, blocks = 3, 20, 100
		room, letGo := NewHeadroom(shared*blockSize), make(chan struct{})
		var received atomic.Int64
		for range bodies {
			go func() {
				h, want := hashes{shared: room, lanes: NewLanes(nil)}, md5.New()
				got := h.want(hashlanes.Other, func() hash.Hash { return heldHash{md5.New(), letGo} })
				for i := range blocks {
					block := bytes.Repeat([]byte{byte(i)}, blockSize)
					h.write(block)
					want.Write(block)
					received.Add(1)
				}
				h.finish()
				if !bytes.Equal(got.Sum(nil), want.Sum(nil)) {
					t.Error("the hash is wrong")
				}
			}()
		}
		synctest.Wait()
		if got := received.Load(); got != bodies*ownBlocks+shared {
			t.Errorf("%d blocks were received and not hashed", got)
		}
		close(letGo)
		synctest.Wait()
		if received.Load() != bodies*blocks || len(room) > 0 {
			t.Errorf("%d blocks were received in all, and %d are still borrowed", received.Load(), len(room))
		}
	})
}
