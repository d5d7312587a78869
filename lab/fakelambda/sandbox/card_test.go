package sandbox

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/lab/fakelambda/ledger"
)

const testBandwidth = 75_000_000

func runningCard(bandwidth int64) *Card {
	card := &Card{row: new(ledger.Row), totals: new(ledger.Totals)}
	if bandwidth > 0 {
		card.in, card.out = newBucket(float64(bandwidth), burst, time.Sleep), newBucket(float64(bandwidth), burst, time.Sleep)
	}
	card.row.Running.Store(true)
	return card
}

// pipe returns a socket on the card and its far end. Its clock can be a synctest bubble's.
func pipe(card *Card) (*conn, net.Conn) {
	near, far := net.Pipe()
	return &conn{Conn: near, card: card}, far
}

func random(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func TestSocketsShareTheCapFairlyAndEachWayHasItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sockets, each = 4, 4 << 20
		const want = (sockets*each - 256<<10) * time.Second / testBandwidth
		card, data := runningCard(testBandwidth), random(each)
		time.Sleep(time.Hour) // idling earns one burst, no more
		begun := time.Now()
		var receivers sync.WaitGroup
		receive := func(from net.Conn) {
			got := make([]byte, each)
			if _, err := io.ReadFull(from, got); err != nil || !bytes.Equal(got, data) {
				t.Errorf("the bytes differ (%v)", err)
			}
			if took := time.Since(begun); took < want*90/100 {
				t.Errorf("one socket was done after %v of %v", took, want)
			}
		}
		for range sockets {
			near, far := pipe(card)
			go near.WriteBuffers(&net.Buffers{data[:40], nil, data[40:100_000], data[100_000:]})
			go far.Write(data)
			receivers.Go(func() { receive(far) })
			receivers.Go(func() { receive(near) })
		}
		receivers.Wait()
		if took := time.Since(begun); took < want || took > want+time.Millisecond {
			t.Errorf("took %v, want %v", took, want)
		}
		synctest.Wait()
		if in, out := card.totals.BytesIn.Load(), card.totals.BytesOut.Load(); in != sockets*each || out != in {
			t.Errorf("counted %d in and %d out", in, out)
		}
	})
}

func TestCutHoldsBothWaysAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		card := runningCard(0)
		near, far := pipe(card)
		near.SetDeadline(time.Now().Add(time.Second))
		far.SetDeadline(time.Now().Add(time.Minute))
		go func() { // the cut comes while the read below is already waiting
			time.Sleep(time.Millisecond)
			card.row.Cut.Store(true)
			far.Write([]byte("inbound"))
		}()
		if n, err := near.Read(make([]byte, 100)); n != 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("read %d bytes through a cut: %v", n, err)
		}
		near.SetDeadline(time.Time{})
		go near.Write([]byte("outward"))
		if n, err := far.Read(make([]byte, 100)); n != 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("wrote %d bytes through a cut: %v", n, err)
		}

		card.row.Cut.Store(false)
		far.SetDeadline(time.Time{})
		for end, want := range map[net.Conn]string{near: "inbound", far: "outward"} {
			got := make([]byte, len(want))
			if _, err := io.ReadFull(end, got); err != nil || string(got) != want {
				t.Errorf("got %q, %v, want %q", got, err, want)
			}
		}
	})
}

func TestCutHidesCloseAndHangsDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		card := runningCard(0)
		near, far := pipe(card)
		card.row.Cut.Store(true)
		near.Close()
		far.SetDeadline(time.Now().Add(time.Second))
		if _, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("read during the cut: %v", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := card.Dial(ctx, "tcp", "127.0.0.1:1"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("dial during the cut: %v", err)
		}
		card.row.Cut.Store(false)
		far.SetDeadline(time.Time{})
		if _, err := far.Read(make([]byte, 1)); err != io.EOF {
			t.Errorf("read after the cut: %v", err)
		}
	})
}

func TestAForgottenFlowGivesNeitherEndASign(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		card := runningCard(0)
		near, far := pipe(card)
		card.row.Forgets.Add(1)
		near.SetDeadline(time.Now().Add(time.Second))
		go far.Write([]byte("inbound"))
		if _, err := near.Write([]byte("outward")); err != nil {
			t.Errorf("the writer was told: %v", err)
		}
		if n, err := near.Read(make([]byte, 100)); n != 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("read %d bytes: %v", n, err)
		}
		near.Close()
		far.SetDeadline(time.Now().Add(time.Hour))
		if n, err := far.Read(make([]byte, 100)); n != 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the peer read %d bytes: %v", n, err)
		}
		far.Close()
	})
}

func TestCorruptSpoilsPayloadsInFlightOnly(t *testing.T) {
	card := runningCard(0)
	card.row.Corrupt.Store(true)
	near, far := pipe(card)
	header, payload := random(100), random(64<<10)
	original := bytes.Clone(payload)
	go func() {
		near.WriteBuffers(&net.Buffers{header, payload})
		near.Close()
	}()
	got, _ := io.ReadAll(far)
	if len(got) != len(header)+len(payload) || !bytes.HasPrefix(got, header) || !bytes.Equal(payload, original) {
		t.Fatal("the length, the header or the sender's memory changed")
	}
	for at := 0; at < len(payload); at += 4096 {
		if bytes.Equal(got[len(header)+at:][:4096], payload[at:][:4096]) {
			t.Errorf("the bytes at %d are intact", at)
		}
	}
}
