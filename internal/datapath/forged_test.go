package datapath_test

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"io"
	"slices"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/datapath/writing"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// forgedRig has one blob. Its instances and its cache hold other bytes than the bucket does, with checksums that fit.
func forgedRig(t *testing.T) (r *rig, genuine []byte) {
	o := usual()
	o.cache = 64 << 20
	r = newRig(t, o, 6_000_000)
	genuine = slices.Clone(r.data)
	genuine[100]++
	genuine[len(genuine)-1]++
	honest := newRig(t, usual())
	r.must(honest.Writer.Write(t.Context(), r.blobs[0], writing.Options{}, bytes.NewReader(genuine)))
	for _, key := range honest.bucket.Keys() {
		segment, err := honest.bucket.Get(t.Context(), key)
		r.must(err)
		r.must(r.bucket.Put(t.Context(), key, backing.AnyEncryption, segment))
	}
	return r, genuine
}

func (r *rig) readWith(intent reading.Intent) []byte {
	s, err := r.Reader.Open(r.Context(), r.blobs, 0, int64(len(r.data)), intent)
	r.must(err)
	defer s.Close()
	got, err := io.ReadAll(s)
	r.must(err)
	return got
}

func TestBytesThatWillBeStoredComeFromTheBucketAlone(t *testing.T) {
	r, genuine := forgedRig(t)
	for name, reader := range map[string]*rig{"that has them cached": r, "that has not": r.through(r.addGateway())} {
		if !bytes.Equal(reader.readWith(reading.Intent{Stored: true}), genuine) {
			t.Errorf("a gateway %s would store forged bytes", name)
		}
		reader.settle()
	}
}

// forge changes one cell in the memory of instances, and its parity to match. The change
// is a multiple of CRC-32C's polynomial, so every checksum stays as it is.
func (r *rig) forge(g gateway) {
	s := r.blobs[0].Stripe(0)
	change := make([][]byte, int(s.Data)+r.options.parity)
	for column := range change {
		change[column] = make([]byte, s.ChunkSize())
	}
	copy(change[1], "\xf1\x76\xec\x05\x01")
	new(stripe.Coder).Encode(int(s.Data), change)
	for _, holder := range r.directory.holders(s) {
		session, err := g.hub.Wake(r.Context(), holder.Instance)
		r.must(err)
		chunk, held := stripe.Chunk{Stripe: s, Column: holder.Column}, make(chan []byte)
		session.Get(wire.Range{Chunk: chunk.ID(), Length: s.ChunkSize()}, func(b []byte, _ error) { held <- b })
		forged := change[holder.Column]
		if subtle.XORBytes(forged, forged, <-held) != len(forged) {
			r.Fatalf("memory lacks column %d", holder.Column)
		}
		r.must(session.Put(r.Context(), chunk, [][]byte{forged}, nil))
		session.Close()
	}
}

func TestAReaderIsNotGivenForgedBytes(t *testing.T) {
	for name, writersKey := range map[string]stripe.Key{
		"written under this key": usual().key, "under another": stripe.NewKey("an earlier secret"), "before there were keys": {},
	} {
		for _, rebuilt := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, rebuilt from parity: %v", name, rebuilt), func(t *testing.T) {
				o := usual()
				o.key = writersKey
				r := newRig(t, o, 1_000_000)
				r.options.key = usual().key
				g := r.addGateway()
				r = r.through(g)
				r.must(r.Placer.Restore(t.Context(), r.blobs[0].Stripe(0)))
				r.breakBucket()
				r.must(r.readAll())
				r.settle()

				r.forge(g)
				if rebuilt {
					r.platform.Kill(1)
				}
				r.bucket.SetHook(nil)
				r.must(r.readAll())
			})
		}
	}
}
