package diskcache

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/bytesize"
)

const mib = 1 << 20

// machine has a real folder behind a disk that can be made to fail. Its clock stands still while the folder works.
type machine struct {
	folder
	*Cache
	t     *testing.T
	flags Flags
	// before, if set, runs before each read, write and probe, and may fail it.
	before atomic.Pointer[func(writes bool) error]

	logMu sync.Mutex
	log   strings.Builder
}

func onMachine(t *testing.T, size bytesize.Size, test func(m *machine)) {
	t.Parallel()
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))) // files are dated by the real clock
		m := &machine{t: t, folder: folderIn(dir), flags: Flags{CacheDir: dir, CacheSize: size}}
		m.start()
		test(m)
	})
}

// start replaces the cache with a new one on the same folder.
func (m *machine) start() {
	synctest.Wait()
	c, err := open(m.flags, m, slog.New(slog.NewTextHandler(m, nil)))
	if err != nil {
		m.t.Fatal(err)
	}
	m.Cache = c
	go c.Run(m.t.Context())
}

func (m *machine) Write(p []byte) (int, error) {
	m.logMu.Lock()
	defer m.logMu.Unlock()
	return m.log.Write(p)
}

func (m *machine) logged(text string) bool {
	m.logMu.Lock()
	defer m.logMu.Unlock()
	return strings.Contains(m.log.String(), text)
}

func (m *machine) fault(writes bool) error {
	if before := m.before.Load(); before != nil {
		return (*before)(writes)
	}
	return nil
}

func (m *machine) readAt(file string, p []byte, offset int64) error {
	if err := m.fault(false); err != nil {
		return err
	}
	return m.folder.readAt(file, p, offset)
}

func (m *machine) writeAt(file string, p []byte, offset int64, mode fs.FileMode) error {
	if err := m.fault(true); err != nil {
		return err
	}
	if err := m.folder.writeAt(file, p, offset, mode); err != nil {
		return err
	}
	_ = os.Chtimes(m.path(file), time.Time{}, time.Now()) // by the test's clock
	return nil
}

func (m *machine) probe() error {
	if err := m.fault(true); err != nil {
		return err
	}
	return m.folder.probe()
}

type file struct {
	Name
	bytes []byte
}

func newFile(seed uint64, size int) file {
	f := file{Name{seed, fmt.Sprintf("%032x", seed)}, make([]byte, size)}
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(f.bytes)
	return f
}

func (m *machine) read(f file) (fetched int) { return m.readRange(f, 0, len(f.bytes), longestCall) }

// readRange does as a download does, checks each byte from the disk, and returns how many it had to fetch.
func (m *machine) readRange(f file, from, to, step int) (fetched int) {
	time.Sleep(time.Millisecond)
	o := m.Object(f.Name, Use{Large: true})
	reader, buffer := o.Reader(), make([]byte, step)
	for from < to {
		end := min(to, from+longestRun)
		for from < end {
			n := reader.ReadAt(m.t.Context(), buffer[:min(step, end-from)], int64(from))
			if !bytes.Equal(buffer[:n], f.bytes[from:from+n]) {
				m.t.Errorf("the cache served wrong bytes at %d", from)
			}
			if from += n; n == 0 {
				break
			}
		}
		fetched += end - from
		writer := o.Writer(int64(from))
		for ; from < end; from = min(end, from+step) {
			writer.Write(f.bytes[from:min(end, from+step)])
		}
		writer.Flush()
	}
	return fetched
}

func (m *machine) fetches(f file, want int) {
	m.t.Helper()
	if fetched := m.read(f); fetched != want {
		m.t.Errorf("a read of file %d fetched %d bytes, and not %d", f.Content, fetched, want)
	}
}

func (m *machine) files() (paths []string, size int64) {
	synctest.Wait()
	paths, _ = filepath.Glob(m.path("*"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	return paths, size
}

func TestAFileIsFetchedOnceAlsoAcrossARestart(t *testing.T) {
	onMachine(t, 64*mib, func(m *machine) {
		f := newFile(1, 20*mib+5)
		m.fetches(f, len(f.bytes))
		m.fetches(f, 0)
		m.start()
		m.fetches(f, 0)
		if o := m.Object(f.Name, Use{}); !o.Has(0, 20*mib+5) || o.Has(0, 20*mib+6) {
			t.Error("the cache does not know where the file ends")
		}
	})
}

func TestRangesOfAnyShapeGiveTheRightBytesAndAddUp(t *testing.T) {
	onMachine(t, 64*mib, func(m *machine) {
		f := newFile(2, 6*mib)
		var tasks sync.WaitGroup
		for task := range uint64(6) {
			tasks.Go(func() {
				draw := rand.New(rand.NewPCG(task, 0))
				for range 40 {
					from := draw.IntN(len(f.bytes))
					m.readRange(f, from, min(len(f.bytes), from+1+draw.IntN(100_000)), 1000+draw.IntN(400_000))
				}
			})
		}
		tasks.Wait()
		m.read(f)
		m.start()
		m.fetches(f, 0)
		if _, size := m.files(); size > int64(len(f.bytes))*101/100 || m.logged("WARN") {
			t.Errorf("%d bytes take %d, and the log has %q", len(f.bytes), size, m.log.String())
		}
	})
}

func TestASpoiltFileIsNeverServed(t *testing.T) {
	other := newFile(4, mib)
	for name, spoil := range map[string]func(own, others []byte) []byte{
		"a flipped bit":      func(own, _ []byte) []byte { own[700_000] ^= 1; return own },
		"cut in a cell":      func(own, _ []byte) []byte { return own[:500_000] },
		"cut in a hash":      func(own, _ []byte) []byte { return own[:3*storedCell-4] },
		"cut after a cell":   func(own, _ []byte) []byte { return own[:3*storedCell] },
		"empty":              func(own, _ []byte) []byte { return nil },
		"a hole":             func(own, _ []byte) []byte { clear(own[storedCell : 3*storedCell]); return own },
		"a cell out of turn": func(own, _ []byte) []byte { copy(own[storedCell:], own[:storedCell]); return own },
		"another object's":   func(_, others []byte) []byte { return others },
	} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restart ", restart), func(t *testing.T) {
				onMachine(t, 64*mib, func(m *machine) {
					f := newFile(3, mib)
					m.read(f)
					m.read(other)
					paths, _ := m.files()
					own, _ := os.ReadFile(paths[0])
					others, _ := os.ReadFile(paths[1])
					if err := os.WriteFile(paths[0], spoil(own, others), 0); err != nil {
						t.Fatal(err)
					}
					if restart {
						m.start()
					}
					if m.read(f) == 0 {
						t.Error("the whole file was served")
					}
					m.read(f) // the bytes before the damage went with their file
					m.fetches(f, 0)
				})
			})
		}
	}
}

func TestFilesThatAreReadOncePushNoReferenceOut(t *testing.T) {
	onMachine(t, 20*mib, func(m *machine) {
		reference := newFile(1, 17*mib)
		m.read(reference)
		m.read(reference)
		for i := range uint64(6) {
			if i == 3 {
				m.start()
			}
			once := newFile(10+i, 2*mib)
			m.Object(once.Name, Use{Guess: true}).Writer(0).Write(once.bytes) // as for a client that reads in ranges
			m.fetches(once, 0)
			m.read(newFile(20+i, 9*mib))
		}
		m.fetches(reference, 0)
		if _, size := m.files(); size > 20*mib {
			t.Errorf("the cache holds %d bytes", size)
		}
	})
}

func TestANewReferenceReplacesOneThatIsNoLongerRead(t *testing.T) {
	onMachine(t, 20*mib, func(m *machine) {
		old, next, last := newFile(1, 19*mib), newFile(2, 16*mib), newFile(3, 19*mib)
		for _, f := range []file{old, old, next, next} {
			m.read(f)
		}
		m.fetches(next, 0)
		time.Sleep(staleAfter + time.Second)
		m.read(last)
		m.fetches(last, 0)
	})
}

func TestAFileThatIsLargerThanTheCacheKeepsAPartThere(t *testing.T) {
	onMachine(t, 17*mib, func(m *machine) {
		f := newFile(1, 32*mib)
		m.read(f)
		m.read(f)
		for range 2 {
			if fetched := m.read(f); fetched > 16*mib {
				t.Errorf("a further pass fetched %d bytes", fetched)
			}
		}
	})
}

func TestABadDiskOnlyTurnsTheCacheOff(t *testing.T) {
	for name, c := range map[string]struct {
		writes bool
		delay  time.Duration
		err    error
		logged error
	}{
		"full":           {writes: true, err: syscall.ENOSPC, logged: syscall.ENOSPC},
		"slow to write":  {writes: true, delay: 900 * time.Millisecond, logged: errSlow},
		"hung in writes": {writes: true, delay: time.Hour, logged: errSlow},
		"failing":        {err: syscall.EIO, logged: syscall.EIO},
		"slow to read":   {delay: 100 * time.Millisecond, logged: errSlow},
		"hung in reads":  {delay: time.Hour, logged: errHung},
	} {
		t.Run(name, func(t *testing.T) {
			onMachine(t, 128*mib, func(m *machine) {
				kept, fresh := newFile(1, 4*mib), newFile(2, 28*mib)
				m.read(kept)
				synctest.Wait()
				m.before.Store(new(func(writes bool) error {
					if writes != c.writes {
						return nil
					}
					time.Sleep(c.delay)
					return c.err
				}))
				began := time.Now()
				m.read(fresh)
				if fetched := m.read(kept); (fetched == 0) != c.writes {
					t.Errorf("a file that was kept fetched %d bytes", fetched)
				}
				synctest.Wait()
				if took := time.Since(began); took > 1100*time.Millisecond || !m.logged(c.logged.Error()) {
					t.Errorf("the reads took %v, and the log has %q", took, m.log.String())
				}

				m.before.Store(nil)
				time.Sleep(time.Hour + 2*surveyEvery)
				m.read(fresh)
				m.fetches(fresh, 0)
				if !m.logged("on again") {
					t.Errorf("the log has %q", m.log.String())
				}
			})
		})
	}
}

func TestAnEvictionRemovesOnlyEarlierBytesOfItsContent(t *testing.T) {
	onMachine(t, 64*mib, func(m *machine) {
		evicted, other := newFile(1, mib), newFile(2, mib)
		m.read(evicted)
		m.read(other)
		time.Sleep(time.Second)
		news := map[uint64]time.Time{evicted.Content: time.Now()}
		m.Evict(news)
		if paths, _ := m.files(); len(paths) != 1 {
			t.Errorf("the folder has %q", paths)
		}
		m.fetches(evicted, mib)
		m.Evict(news) // as another gateway tells it
		m.fetches(evicted, 0)
		m.fetches(other, 0)
	})
}

func TestAnEvictionRemovesFilesThatAnEndedProcessHasLeft(t *testing.T) {
	onMachine(t, 64*mib, func(m *machine) {
		running := m.Cache
		m.start()
		f := newFile(1, mib)
		m.read(f)
		m.Cache = running
		time.Sleep(time.Second)
		m.Evict(map[uint64]time.Time{f.Content: time.Now()})
		if paths, _ := m.files(); len(paths) != 0 {
			t.Errorf("the folder has %q", paths)
		}
		time.Sleep(surveyEvery)
		m.fetches(f, mib)
	})
}

func TestTwoProcessesShareAFolderWithinItsSize(t *testing.T) {
	onMachine(t, 16*mib, func(m *machine) {
		first := m.Cache
		m.start()
		f := newFile(1, 10*mib)
		m.read(f)
		m.Cache = first
		time.Sleep(surveyEvery + time.Second)
		m.fetches(f, 0)
		m.read(newFile(2, 10*mib))
		time.Sleep(2 * surveyEvery)
		if _, size := m.files(); size > 16*mib {
			t.Errorf("the folder holds %d bytes", size)
		}
	})
}

func TestItsFilesArePrivateAndOthersAreLeftAlone(t *testing.T) {
	onMachine(t, 16*mib, func(m *machine) {
		notes := m.path("notes.txt")
		if err := os.WriteFile(notes, make([]byte, 20*mib), 0o600); err != nil || os.Chmod(m.path(""), 0o777) != nil {
			t.Fatal(err)
		}
		m.start()
		m.read(newFile(1, 20*mib))
		paths, _ := m.files()
		for _, path := range append(paths, m.path(""), notes) {
			if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 {
				t.Errorf("%s is %v (%v)", path, info, err)
			}
		}
		if m.Object(Name{1, "../../" + strings.Repeat("0", 26)}, Use{}) != nil {
			t.Error("an id could lead out of the folder")
		}
	})
}

func TestObjectsUnderKMSStayOffTheDiskUnlessAllowed(t *testing.T) {
	onMachine(t, 16*mib, func(m *machine) {
		name := newFile(1, 0).Name
		refused := m.Object(name, Use{UnderKMS: true})
		m.flags.CacheKMS = true
		m.start()
		if refused != nil || m.Object(name, Use{UnderKMS: true}) == nil {
			t.Error("--cache-kms does not decide")
		}
	})
}

func TestAFolderThatCannotBeUsedIsRefused(t *testing.T) {
	plain := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(plain, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for want, flags := range map[string]Flags{"--cache-dir": {CacheDir: plain, CacheSize: 1e9}, "--cache-size": {CacheDir: t.TempDir(), CacheSize: 1e6}} {
		if _, err := Open(flags, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gave %v", flags, err)
		}
	}
}

func TestPinnedBytesMakeNoRoomUntilTheirDownloadEnds(t *testing.T) {
	onMachine(t, 32*mib, func(m *machine) {
		pinned, others := newFile(1, 10*mib), []file{newFile(2, 20*mib), newFile(3, 20*mib)}
		m.read(pinned)
		object := m.Object(pinned.Name, Use{})
		download, end := context.WithCancel(m.t.Context())
		defer end()
		if object.Pin(download, 0, 10*mib+1) || !object.Pin(download, 0, 10*mib) {
			m.t.Fatal("only bytes that are all there can be pinned")
		}
		m.read(others[0])
		m.read(others[1])
		if !object.Has(0, 10*mib) {
			m.t.Error("pinned bytes have made room")
		}
		end()
		synctest.Wait()
		m.read(newFile(4, 30*mib))
		if object.Has(0, 1) {
			m.t.Error("they stay pinned")
		}
	})
}
