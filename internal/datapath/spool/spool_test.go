package spool

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"
)

func filled(t *testing.T, disk *Disk, size int) (*Buffer, []byte) {
	t.Helper()
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(data)
	b := disk.NewBuffer()
	t.Cleanup(b.Close)
	if _, err := io.CopyBuffer(b, struct{ io.Reader }{bytes.NewReader(data)}, make([]byte, 50_001)); err != nil {
		t.Fatal(err)
	}
	return b, data
}

func TestABufferGivesBackItsBytesAndLeavesNothing(t *testing.T) {
	disk := &Disk{Dir: t.TempDir(), Limit: 1 << 20}
	for _, size := range []int{0, 1, BlockSize, BlockSize + 1, 3 * BlockSize, 1 << 20} {
		b, data := filled(t, disk, size)
		if names, _ := os.ReadDir(disk.Dir); len(names) > 0 {
			t.Errorf("a crash would leave %v", names)
		}
		var got bytes.Buffer
		_, readErr := io.CopyN(&got, b, int64(size/3))
		_, writeErr := b.WriteTo(&got)
		if err := errors.Join(readErr, writeErr); err != nil || !bytes.Equal(got.Bytes(), data) {
			t.Errorf("%d bytes came back as %d others: %v", size, got.Len(), err)
		}
		b.Close()
		if stats := disk.Stats(); stats != (Stats{}) {
			t.Errorf("after %d bytes: %+v", size, stats)
		}
	}
}

func TestAFullDiskStillTakesBuffersOfOneBlock(t *testing.T) {
	disk := &Disk{Dir: t.TempDir(), Limit: 2 * BlockSize}
	filled(t, disk, 3*BlockSize)
	large := disk.NewBuffer()
	defer large.Close()
	if _, err := large.Write(make([]byte, BlockSize+1)); !errors.Is(err, ErrFailed) {
		t.Errorf("beyond the limit, got %v", err)
	}
	small, data := filled(t, disk, BlockSize)
	if got, err := io.ReadAll(small); err != nil || !bytes.Equal(got, data) {
		t.Errorf("read %d bytes: %v", len(got), err)
	}
}

func TestADamagedBlockIsNeverGivenOut(t *testing.T) {
	b, data := filled(t, &Disk{Dir: t.TempDir(), Limit: 1 << 20}, 4*BlockSize)
	const damaged = 2*BlockSize + 7
	if _, err := b.file.WriteAt([]byte{^data[damaged]}, damaged); err != nil {
		t.Fatal(err)
	}
	got, err := io.ReadAll(b)
	if !errors.Is(err, ErrFailed) || !bytes.Equal(got, data[:2*BlockSize]) {
		t.Errorf("read %d bytes, then %v", len(got), err)
	}
}
