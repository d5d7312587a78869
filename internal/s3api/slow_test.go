package s3api_test

import (
	"bufio"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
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

// One HTTP chunk takes far longer than the stall limit.
func TestASenderIsJudgedByWhatArrivesAndNotByItsHTTPChunks(t *testing.T) {
	for step, want := range map[int]string{200: "200", 100: "400 RequestTimeout"} {
		synctest.Test(t, func(t *testing.T) {
			_, c := withBucket(t)
			data := strings.Repeat("x", 64<<10)
			sum := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(data))))
			body := fmt.Sprintf("%x\r\n%s\r\n0\r\nx-amz-checksum-crc32:%s\r\n\r\n", len(data), data, sum)
			r := c.request("PUT /bkt/k", "", "X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER",
				fmt.Sprint("X-Amz-Decoded-Content-Length: ", len(data)), "X-Amz-Trailer: x-amz-checksum-crc32")
			conn := c.dial()
			must(t, conn.SetDeadline(time.Time{}))
			fmt.Fprintf(conn, "PUT /bkt/k HTTP/1.1\r\nHost: %s\r\nTransfer-Encoding: chunked\r\n", r.Host)
			must(t, r.Header.Write(conn))
			sent := make(chan struct{})
			go func() {
				defer close(sent)
				for piece := range slices.Chunk(fmt.Appendf(nil, "\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body), step) {
					if _, err := conn.Write(piece); err != nil {
						return
					}
					time.Sleep(time.Second)
				}
			}()
			receive(t, bufio.NewReader(conn)).is(want)
			<-sent
		})
	}
}

func TestALinkedWriteOutlastsTheBucketsPatienceWithItsClient(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.timeOutTheFirstPut()
	data := strings.Repeat("x", 2<<20)
	c.do("PUT /refs/k", data).is("200")
	c.direct.do("GET /refs/k", "").holds(data)
}

func TestALinkedPartOutlastsTheBucketsPatienceWithItsClient(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	id := c.do("POST /refs/k?uploads", "").is("200").all("UploadId")
	c.timeOutTheFirstPut()
	var failure error
	if got := c.do("PUT /refs/k?partNumber=1&uploadId="+id, strings.Repeat("x", 2<<20)); got.status != http.StatusOK {
		failure = fmt.Errorf("the part got %d", got.status)
	}
	knownissue.Expect(t, "bugs/paused-linked-part-fails.md", failure)
}

// timeOutTheFirstPut has the bucket answer as S3 does when a body has been silent for 20 s.
func (c *linkRig) timeOutTheFirstPut() {
	var puts atomic.Int64
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut || puts.Add(1) > 1 {
			return false
		}
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusBadRequest)
		_, _ = io.WriteString(w, "<Error><Code>RequestTimeout</Code></Error>")
		return true
	})
}
