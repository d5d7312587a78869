package datapath_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/datapath"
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
	r.must(honest.Write(t.Context(), r.blobs[0], "client", bytes.NewReader(genuine)))
	for _, key := range honest.bucket.Keys() {
		segment, err := honest.bucket.Get(t.Context(), key)
		r.must(err)
		r.must(r.bucket.Put(t.Context(), key, segment))
	}
	return r, genuine
}

func (r *rig) readWith(intent datapath.Intent) []byte {
	s, err := r.Open(r.Context(), r.blobs, 0, int64(len(r.data)), intent)
	r.must(err)
	defer s.Close()
	got, err := io.ReadAll(s)
	r.must(err)
	return got
}

func TestBytesThatWillBeStoredComeFromTheBucketAlone(t *testing.T) {
	r, genuine := forgedRig(t)
	for name, reader := range map[string]*rig{"that has them cached": r, "that has not": r.through(r.addGateway())} {
		if !bytes.Equal(reader.readWith(datapath.Intent{Stored: true}), genuine) {
			t.Errorf("a gateway %s would store forged bytes", name)
		}
		reader.settle()
	}
}

func TestAReaderIsNotGivenForgedBytes(t *testing.T) {
	r, genuine := forgedRig(t)
	var err error
	if !bytes.Equal(r.readWith(datapath.Intent{}), genuine) {
		err = errors.New("a reader was given forged bytes whose checksums fit")
	}
	knownissue.Expect(t, "bug-hostile-instance-deceives-readers.md", err)
}
