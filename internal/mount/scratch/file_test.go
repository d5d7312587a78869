package scratch

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
)

func newTestFile(t *testing.T) *File {
	dir, err := OpenDir(t.TempDir(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(dir.Close)
	f, err := dir.NewFile()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	return f
}

// The model is the bytes around the end of the first page of checksums.
func TestAFileReadsAsWhatWasWritten(t *testing.T) {
	const size, start = 6 * blockSize, (blocksOfAPage - 3) * blockSize
	f, model, random := newTestFile(t), make([]byte, size), rand.New(rand.NewPCG(1, 0))
	draw := func() int { return min(size, max(0, random.IntN(7)*blockSize+random.IntN(3)*(random.IntN(9000)-4500))) }
	for step := range 3000 {
		from, to := draw(), draw()
		from, to = min(from, to), max(from, to)
		p := bytes.Repeat([]byte{byte(step), 7, byte(step >> 8)}, size)[:to-from]
		var err error
		switch random.IntN(5) {
		case 0:
			err = f.Cut(start + int64(from))
			clear(model[from:])
		case 1, 2:
			_, err = f.WriteAt(p, start+int64(from))
			copy(model[from:], p)
		default:
			if _, err = f.ReadAt(p, start+int64(from)); !bytes.Equal(p, model[from:to]) {
				t.Fatalf("step %d: wrong bytes from %d to %d: %v", step, from, to, err)
			}
		}
		if err != nil {
			t.Fatalf("step %d: %v", step, err)
		}
	}
}

func TestDamageIsNeitherReadNorBuiltOn(t *testing.T) {
	for name, damage := range map[string]func(*File) error{
		"changed": func(f *File) error { _, err := f.disk.WriteAt([]byte("x"), 50); return err },
		"cut":     func(f *File) error { return f.disk.Truncate(50) },
	} {
		f := newTestFile(t)
		_, err := f.WriteAt(bytes.Repeat([]byte("a"), 100), 0)
		if err := errors.Join(err, damage(f)); err != nil {
			t.Fatal(err)
		}
		_, readErr := f.ReadAt(make([]byte, 10), 45)
		_, writeErr := f.WriteAt([]byte("b"), 0)
		if cutErr := f.Cut(60); readErr != ErrDamaged || writeErr != ErrDamaged || cutErr != ErrDamaged {
			t.Errorf("%s: a read gives %v, a write %v, and a cut %v", name, readErr, writeErr, cutErr)
		}
	}
}
