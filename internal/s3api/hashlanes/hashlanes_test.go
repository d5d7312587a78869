package hashlanes

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"hash"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/turns"
)

func randomBlocks(n int) [][BlockSize]byte {
	blocks, random := make([][BlockSize]byte, n), rand.NewChaCha8([32]byte{})
	for i := range blocks {
		random.Read(blocks[i][:])
	}
	return blocks
}

func algorithms() map[Algorithm]func() hash.Hash {
	return map[Algorithm]func() hash.Hash{MD5: md5.New, SHA256: sha256.New}
}

func md5Lanes() int {
	brisk, _ := MD5.lanes()
	return brisk
}

func TestEveryLaneAgreesWithTheStandardLibrary(t *testing.T) {
	blocks := randomBlocks(2 * width)
	for algorithm, newHash := range algorithms() {
		_, widest := algorithm.lanes()
		for lanes := 1; lanes <= widest; lanes++ {
			jobs := make([]job, lanes)
			for i := range jobs {
				jobs[i].stream = &Stream{hash: newHash()}
			}
			for round := range 2 {
				for i := range jobs {
					jobs[i].block = &blocks[2*i+round]
				}
				algorithm.hashTogether(lanes, jobs) // up to eight MD5s take AVX2, whatever else the processor has
			}
			for i, j := range jobs {
				want := newHash()
				want.Write(append(blocks[2*i][:], blocks[2*i+1][:]...))
				if !bytes.Equal(j.stream.hash.Sum(nil), want.Sum(nil)) {
					t.Errorf("lane %d of %d is wrong for algorithm %d", i, lanes, algorithm)
				}
			}
		}
	}
}

func TestHashingTakesATurnButNotBehindACrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores, kinds := &turns.Line{Width: 1}, []turns.Work{turns.Serving, turns.Coding, turns.Requesting}
		cores.Enter(0)
		next := make(chan struct{})
		defer close(next)
		for i := range 300 {
			go cores.Do(kinds[i%len(kinds)], BlockSize, func() { <-next })
		}
		synctest.Wait()
		hashed := make(chan struct{}, 1)
		pool := Pool{Cores: cores}
		pool.NewStream(md5.New(), fair.User{}).Add(new([BlockSize]byte), func() { hashed <- struct{}{} })
		synctest.Wait()
		if len(hashed) > 0 {
			t.Error("it took no turn")
		}
		cores.Leave()
		for range kinds {
			next <- struct{}{}
		}
		synctest.Wait()
		if len(hashed) == 0 {
			t.Error("it waits for more than one step of each kind")
		}
	})
}

func TestStreamsThatComeAndGoGetTheirOwnSums(t *testing.T) {
	pools := []*Pool{{Algorithm: MD5}, {Algorithm: SHA256}}
	var streams sync.WaitGroup
	blocks := randomBlocks(64)
	for n := range 100 {
		i, pool := n/2, pools[n%2]
		newHash := algorithms()[pool.Algorithm]
		streams.Go(func() {
			got, want := newHash(), newHash()
			stream := pool.NewStream(got, fair.User{})
			var hashed sync.WaitGroup
			for n := range i % 14 {
				hashed.Add(1)
				stream.Add(&blocks[i+n], hashed.Done)
				if i%3 == 0 { // a sender that is slower than its hash
					hashed.Wait()
				}
			}
			hashed.Wait()
			for n := range i % 14 {
				want.Write(blocks[i+n][:])
			}
			got.Write(blocks[0][:i])
			want.Write(blocks[0][:i])
			if !bytes.Equal(got.Sum(nil), want.Sum(nil)) {
				t.Errorf("stream %d has the wrong sum", i)
			}
		})
	}
	streams.Wait()
}

func BenchmarkStreams(b *testing.B) {
	const each = 32
	blocks := randomBlocks(width * each)
	for algorithm, newHash := range algorithms() {
		for _, streams := range []int{1, 2, 3, 8, 16} {
			b.Run(fmt.Sprintf("algorithm=%d/streams=%d", algorithm, streams), func(b *testing.B) {
				pool := Pool{Algorithm: algorithm}
				b.SetBytes(int64(streams * each * BlockSize))
				for b.Loop() {
					var hashed sync.WaitGroup
					hashed.Add(streams * each)
					for i := range streams {
						stream := pool.NewStream(newHash(), fair.User{})
						for n := range each {
							stream.Add(&blocks[i*each+n], hashed.Done)
						}
					}
					hashed.Wait()
				}
			})
		}
	}
}

func TestUploadsThatFillTheCoresAreHashedTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploads, blocks = 20, 4
		cores := &turns.Line{Width: 1}
		pool := Pool{Cores: cores}
		block := new([BlockSize]byte)
		hashedAt := make(chan time.Time, uploads*blocks)
		for range uploads {
			stream := pool.NewStream(md5.New(), fair.User{})
			go func() {
				for range blocks {
					cores.Do(turns.Coding, BlockSize, func() { time.Sleep(time.Millisecond) })
					stream.Add(block, func() { hashedAt <- time.Now() })
				}
			}()
		}
		moments := map[time.Time]bool{}
		for range uploads * blocks {
			moments[<-hashedAt] = true
		}
		if gathered := len(moments) <= uploads*blocks/4; gathered != (md5Lanes() > 1) {
			t.Errorf("%d blocks were hashed at %d moments", uploads*blocks, len(moments))
		}
	})
}

func TestAFewStreamsGetCoresOfTheirOwnOnlyWhileThoseAreIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cores := &turns.Line{Width: 8}
		check := func(active, want int) {
			t.Helper()
			pool := Pool{Cores: cores, active: active}
			if _, streams := pool.plan(); streams != want {
				t.Errorf("of %d streams, a worker takes %d, want %d", active, streams, want)
			}
		}
		check(2, 1)
		check(3, md5Lanes())
		done := make(chan struct{})
		defer close(done)
		for range 9 {
			go cores.Do(turns.Serving, BlockSize, func() { <-done })
		}
		synctest.Wait()
		check(2, md5Lanes())
	})
}

func TestSlowLanesAreOnlyForACrowd(t *testing.T) {
	brisk, widest := SHA256.lanes()
	for _, c := range []struct{ cores, active, want int }{{32, 10, brisk}, {4, 7, brisk}, {4, 10, widest}, {32, 64, widest}} {
		pool := Pool{Algorithm: SHA256, Cores: &turns.Line{Width: c.cores}, active: c.active}
		if _, streams := pool.plan(); streams != c.want {
			t.Errorf("of %d streams on %d cores, a worker takes %d, want %d", c.active, c.cores, streams, c.want)
		}
	}
}
