package s3api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"mayfly/internal/datapath/spool"
	"mayfly/internal/s3api"
)

func withDisk(t *testing.T) (*spool.Disk, client) {
	disk := &spool.Disk{Dir: t.TempDir(), Limit: 1 << 30}
	_, c := withBucket(t, func(c *s3api.Config) { c.Spool = disk })
	return disk, c
}

func awaitDisk(t *testing.T, disk *spool.Disk, what string, holds func(used int64) bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(disk.Stats().UsedBytes); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s; %+v", what, disk.Stats())
		}
	}
}

func TestDocumentsThatStallLeaveRoomForOthers(t *testing.T) {
	const senders = 12 // more than the memory for documents
	disk, c := withDisk(t)
	document := "<Delete><Object><Key>k</Key></Object></Delete>" + strings.Repeat(" ", 6_000_000)
	request := c.request("POST /bkt?delete", document)
	var stalled []net.Conn
	for range senders {
		conn := c.dial()
		sendHead(t, conn, request)
		_, err := io.WriteString(conn, document[:len(document)-1])
		must(t, err)
		stalled = append(stalled, conn)
	}
	awaitDisk(t, disk, "they wait on disk", func(used int64) bool { return used > senders*5_900_000 })
	c.do("POST /bkt?delete", document).is("200")

	fmt.Fprint(stalled[0], " ")
	receive(t, bufio.NewReader(stalled[0])).is("200")
	for _, conn := range stalled {
		conn.Close()
	}
	awaitDisk(t, disk, "the disk is given back", func(used int64) bool { return used == 0 })
}

func TestAnswersThatAreNotReadWaitOnDisk(t *testing.T) {
	const readers = 8 // more than the memory for answers
	disk, c := withDisk(t)
	// Each key is refused for its version, which the answer repeats at five times the size.
	object := "<Object><Key>k</Key><VersionId>" + strings.Repeat("'", 1200) + "</VersionId></Object>"
	document := "<Delete>" + strings.Repeat(object, 1000) + "</Delete>"
	want := c.do("POST /bkt?delete", document).is("200").body
	var answers []*bufio.Reader
	for range readers {
		conn := c.dial()
		must(t, c.request("POST /bkt?delete", document).Write(conn))
		in := bufio.NewReader(conn)
		_, err := in.Peek(1)
		must(t, err)
		answers = append(answers, in)
	}
	if used := disk.Stats().UsedBytes; used < int64(len(want)) {
		t.Errorf("%d bytes are on disk, with %d answers of %d bytes unread", used, readers, len(want))
	}
	for _, in := range answers {
		receive(t, in).is("200").holds(want)
	}
	awaitDisk(t, disk, "the disk is given back", func(used int64) bool { return used == 0 })
}

func TestAReaderMayPauseForLongerThanASender(t *testing.T) {
	s, c := withBucket(t, impatient)
	data := strings.Repeat("x", 32<<20) // more than the sockets hold
	s.gateway().do("PUT /bkt/k", data).is("200")
	conn := c.dial()
	sendHead(t, conn, c.request("GET /bkt/k", ""))
	time.Sleep(2500 * time.Millisecond)
	receive(t, bufio.NewReader(conn)).is("200").holds(data)
}
