package export

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"mayfly/internal/backing"
	"mayfly/internal/object"
)

// destination is a bucket that judges conditions. It takes the parts of one upload at a time, in order.
type destination struct {
	*Bucket
	t *testing.T

	mu      sync.Mutex
	objects map[string]held
	upload  held
	// losesAnswer has the next write take effect, and fail.
	losesAnswer bool
}

type held struct {
	data   []byte
	header http.Header
}

func newDestination(t *testing.T) *destination {
	d := &destination{t: t, objects: map[string]held{}}
	server := httptest.NewServer(d)
	t.Cleanup(server.Close)
	bare := backing.NewS3(backing.Config{
		Endpoint: server.URL, Region: "us-east-1", Bucket: "plain", Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
	})
	d.Bucket = &Bucket{uplink: backing.NewUplink(), client: backing.ClientOf(bare), reader: bare, name: "plain"}
	return d
}

func (h held) etag() string { return fmt.Sprintf(`"%x"`, md5.Sum(h.data)) }

func (d *destination) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	d.mu.Lock()
	defer d.mu.Unlock()
	key, query := strings.TrimPrefix(r.URL.Path, "/plain/"), r.URL.Query()
	old, exists := d.objects[key]
	sent := held{body, r.Header.Clone()}
	maps.DeleteFunc(sent.header, func(name string, _ []string) bool { return !strings.HasPrefix(name, "X-Amz-Meta-") })
	w.Header().Set("ETag", sent.etag())
	switch match := r.Header.Get("If-Match"); {
	case (r.Method == http.MethodHead || r.Method == http.MethodGet) && !exists:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	case r.Method == http.MethodHead, r.Method == http.MethodGet:
		maps.Copy(w.Header(), old.header)
		w.Header().Set("ETag", old.etag())
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(old.data))
	case r.Header.Get("X-Amz-Copy-Source") != "":
		d.objects[key] = d.objects[strings.TrimPrefix(r.Header.Get("X-Amz-Copy-Source"), "plain/")]
		io.WriteString(w, "<Result><ETag>1</ETag></Result>")
	case query.Has("uploads"):
		d.upload = sent
		io.WriteString(w, "<Result><UploadId>1</UploadId></Result>")
	case query.Has("partNumber"):
		d.upload.data = append(d.upload.data, body...)
	case exists && r.Header.Get("If-None-Match") == "*", match != "" && match != old.etag():
		w.WriteHeader(http.StatusPreconditionFailed)
	default:
		if query.Has("uploadId") {
			sent = d.upload
		}
		d.objects[key] = sent
		if d.losesAnswer {
			w.WriteHeader(http.StatusInternalServerError)
		}
		d.losesAnswer = false
		io.WriteString(w, "<Result><ETag>1</ETag></Result>")
	}
}

// edit changes the bytes of the key k, and keeps its metadata, as s3fs and rclone do.
func (d *destination) edit(data string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.objects["k"] = held{[]byte(data), d.objects["k"].header}
}

// sample is a version of the key k, with its parts.
type sample struct {
	object.Version
	parts []string
}

func sampleOf(stamp uint64, note string, parts ...string) sample {
	v := object.Version{Key: "k", Stamp: stamp, Size: int64(len(strings.Join(parts, ""))), Attributes: object.Attributes{Metadata: map[string]string{"note": note}}}
	v.ETag = fmt.Sprintf("%x", md5.Sum([]byte(parts[0])))
	if len(parts) > 1 {
		var sums []byte
		for _, p := range parts {
			sum := md5.Sum([]byte(p))
			sums = append(sums, sum[:]...)
			v.Parts = append(v.Parts, object.Part{Size: int64(len(p))})
		}
		v.ETag = fmt.Sprintf("%x-%d", md5.Sum(sums), len(parts))
	}
	return sample{v, parts}
}

// export calls meanwhile between its look at the key and its write.
func (d *destination) export(s sample, meanwhile func()) (written bool, _ error) {
	ctx := d.t.Context()
	if has, err := d.Has(ctx, s.Version); has || err != nil {
		return false, err
	}
	w, err := d.Create(ctx, s.Version)
	must(d.t, err)
	meanwhile()
	for i, p := range s.parts {
		if err := w.Write(ctx, Part{Number: int32(i + 1), Size: int64(len(p)), Data: [][]byte{[]byte(p)}}); err != nil {
			return false, err
		}
	}
	err = w.Finish(ctx)
	return err == nil, err
}

func (d *destination) expect(step string, s sample, meanwhile func(), wantWritten bool, want error, data string) {
	d.t.Helper()
	written, err := d.export(s, meanwhile)
	d.mu.Lock()
	defer d.mu.Unlock()
	got := d.objects["k"]
	if written != wantWritten || !errors.Is(err, want) || string(got.data) != data || written && got.header.Get("X-Amz-Meta-Note") != s.Metadata["note"] {
		d.t.Errorf("%s: written is %v, with %v, and the key holds %.20q, or other metadata", step, written, err, got.data)
	}
}

// inEachShape gives a test versions in one part and in several, with little metadata and with too much for an origin.
func inEachShape(t *testing.T, test func(d *destination, version func(stamp uint64, note, data string) sample)) {
	for _, noteSize := range []int{1, 2040} {
		for _, inParts := range []bool{false, true} {
			t.Run(fmt.Sprint(noteSize, inParts), func(t *testing.T) {
				test(newDestination(t), func(stamp uint64, note, data string) sample {
					note = strings.Repeat(note, noteSize)
					if inParts {
						return sampleOf(stamp, note, data[:1], data[1:2], data[2:])
					}
					return sampleOf(stamp, note, data)
				})
			})
		}
	}
}

func nothing() {}

func TestAnExportToABucketBringsItsOwnObjectsUpToDate(t *testing.T) {
	inEachShape(t, func(d *destination, version func(uint64, string, string) sample) {
		d.losesAnswer = true
		d.expect("first", version(1, "a", "first"), nothing, true, nil, "first")
		d.expect("again", version(1, "a", "first"), nothing, false, nil, "first")
		d.expect("other metadata", version(2, "b", "first"), nothing, true, nil, "first")
		d.expect("other bytes", version(3, "b", "second"), nothing, true, nil, "second")
	})
}

func TestAnExportToABucketSparesAnEditThatKeptItsMetadata(t *testing.T) {
	inEachShape(t, func(d *destination, version func(uint64, string, string) sample) {
		d.expect("first", version(1, "a", "first"), nothing, true, nil, "first")
		for _, edit := range []string{"First", "first, and more"} {
			d.edit(edit)
			d.expect("the same version", version(1, "a", "first"), nothing, false, errOccupied, edit)
			d.expect("a later version", version(2, "a", "second"), nothing, false, errOccupied, edit)
		}
		d.Overwrite = true
		d.expect("with Overwrite", version(2, "a", "second"), nothing, true, nil, "second")
	})
}

func TestAnExportToABucketSparesWhatIsWrittenMeanwhile(t *testing.T) {
	inEachShape(t, func(d *destination, version func(uint64, string, string) sample) {
		d.expect("a new key", version(1, "a", "first"), func() { d.edit("theirs") }, false, errOccupied, "theirs")
		d.Overwrite = true
		d.expect("with Overwrite", version(1, "a", "first"), func() { d.edit("again") }, true, nil, "first")
		d.Overwrite = false
		d.expect("its own object", version(2, "a", "second"), func() { d.edit("theirs") }, false, errOccupied, "theirs")
	})
}

func TestAnOriginWithoutSizesStillTellsAnExportsObjectFromAnEdit(t *testing.T) {
	for _, parts := range [][]string{{"one part"}, {strings.Repeat("a", 8<<20), "end"}} {
		d, old := newDestination(t), sampleOf(1, "a", parts...)
		if len(parts) == 1 {
			sum := md5.Sum([]byte(parts[0]))
			old.ETag = fmt.Sprintf("%x-1", md5.Sum(sum[:]))
		}
		data := strings.Join(parts, "")
		d.objects["k"] = held{header: http.Header{"X-Amz-Meta-Mayfly-Origin": {startOfOrigin(old.Version)}}} // as release 62376a93 wrote it
		d.edit("X" + data[1:])
		d.expect("an edit", sampleOf(2, "a", "second"), nothing, false, errOccupied, "X"+data[1:])
		d.edit(data)
		d.expect("its own object", sampleOf(2, "a", "second"), nothing, true, nil, "second")
	}
}

func TestAnExportSparesItsObjectOnceSomebodyHasMovedThatToAnotherKey(t *testing.T) {
	d, draft := newDestination(t), sampleOf(1, "a", "draft")
	draft.Key = "draft"
	_, err := d.export(draft, nothing)
	must(t, err)
	d.mu.Lock()
	d.objects["k"] = d.objects["draft"]
	d.mu.Unlock()
	d.expect("over the moved object", sampleOf(2, "a", "final"), nothing, false, errOccupied, "draft")
}

func TestAnObjectThatLacksItsOriginForWantOfRoomGetsOne(t *testing.T) {
	d, note := newDestination(t), strings.Repeat("a", 2040)
	d.objects["k"] = held{[]byte("first"), http.Header{"X-Amz-Meta-Note": {note}}}
	d.expect("the same bytes", sampleOf(1, note, "first"), nothing, true, nil, "first")
	d.expect("again", sampleOf(1, note, "first"), nothing, false, nil, "first")
	d.expect("other bytes", sampleOf(2, note, "second"), nothing, true, nil, "second")
}
