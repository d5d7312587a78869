package test

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"mayfly/lab/cluster/labtest"
)

// uploadPart begins an upload and sends its only part. It returns the upload's id, and the body of its Complete.
func (s serverSite) uploadPart(t *testing.T, path, part string) (id, document string) {
	_, answer := s.send(t.Context(), s.S3[0], "POST /"+path+"?uploads", nil, 0)
	var upload struct {
		ID string `xml:"UploadId"`
	}
	must(t, xml.Unmarshal([]byte(answer), &upload))
	must(t, s.try(t, s.S3[0], "PUT /"+path+"?partNumber=1&uploadId="+upload.ID, part, http.StatusOK, ""))
	return upload.ID, fmt.Sprintf(`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"%x"</ETag></Part></CompleteMultipartUpload>`, md5.Sum([]byte(part)))
}

// uploadFolder finds where the server keeps the parts of an upload, under its id or one that begins with it.
func (s serverSite) uploadFolder(id string) (string, error) {
	found, _ := filepath.Glob(filepath.Join(s.disk, "*/.sgwtmp/multipart/*", id+"*"))
	if len(found) != 1 {
		return "", fmt.Errorf("upload %s is in %q", id, found)
	}
	return found[0], nil
}

func (s serverSite) idleCompletes(t *testing.T, name string) {
	path := name + "/joined"
	must(t, s.try(t, s.S3[0], "PUT /"+path, "old", http.StatusOK, ""))
	id, document := s.uploadPart(t, path, "aborted")
	must(t, s.try(t, s.S3[0], "DELETE /"+path+"?uploadId="+id, "", http.StatusNoContent, ""))
	if err := s.try(t, s.S3[0], "POST /"+path+"?uploadId="+id, document, http.StatusNotFound, "NoSuchUpload"); err != nil {
		t.Error("after an Abort:", err)
	}

	id, document = s.uploadPart(t, path, "new")
	folder, err := s.uploadFolder(id)
	must(t, err)
	sum := md5.Sum([]byte("new"))
	joining := fmt.Sprintf("%s.%x-1.inprogress", folder, md5.Sum(sum[:]))
	must(t, os.Rename(folder, joining)) // as the server leaves it, if it is killed in a Complete
	if err := s.try(t, s.S3[0], "POST /"+path+"?uploadId="+id, document, http.StatusServiceUnavailable, "SlowDown"); err != nil {
		t.Error("during a join:", err)
	}
	s.mustHold(t, path, "old")

	must(t, os.Rename(joining, folder))
	for range 2 {
		must(t, s.try(t, s.S3[0], "POST /"+path+"?uploadId="+id, document, http.StatusOK, "</CompleteMultipartUploadResult>"))
		s.mustHold(t, path, "new")
	}

	id, document = s.uploadPart(t, path, "new")
	must(t, s.try(t, s.S3[0], "DELETE /"+path+"?uploadId="+id, "", http.StatusNoContent, ""))
	if err := s.try(t, s.S3[1], "POST /"+path+"?uploadId="+id, document, http.StatusNotFound, "NoSuchUpload"); err != nil {
		t.Error("after an Abort, with the key's own parts:", err)
	}
	id, document = s.uploadPart(t, path, "new")
	for _, way := range s.S3 {
		must(t, s.try(t, way, "POST /"+path+"?uploadId="+id, document, http.StatusOK, "</CompleteMultipartUploadResult>"))
	}
}

// stallJoin holds the lock that the server takes between joining a key's parts and showing the object.
func (s serverSite) stallJoin(t *testing.T, bucket, key string) (resume func()) {
	folder := filepath.Join(s.disk, ".vgwlocks", fmt.Sprintf("%x", sha256.Sum256([]byte(bucket))))
	must(t, os.MkdirAll(folder, 0o700))
	lock, err := os.Create(filepath.Join(folder, fmt.Sprintf("%02x", sha256.Sum256([]byte(key))[0])))
	must(t, err)
	t.Cleanup(func() { lock.Close() })
	must(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	return func() { lock.Close() }
}

// beginSlowJoins sends Completes through the first gateway. overtake is for when that has died.
func (s serverSite) beginSlowJoins(t *testing.T) (overtake func(*testing.T)) {
	const bucket = "via-https"
	var completing sync.WaitGroup
	t.Cleanup(completing.Wait)
	begin := func(key string) (line, document string, resume func()) {
		id, document := s.uploadPart(t, bucket+"/"+key, "joined")
		line = "POST /" + bucket + "/" + key + "?uploadId=" + id
		resume = s.stallJoin(t, bucket, key)
		completing.Go(func() { s.send(t.Context(), s.S3[0], line, strings.NewReader(document), len(document)) })
		labtest.Eventually(t, patience, func() error {
			if folder, err := s.uploadFolder(id); !strings.HasSuffix(folder, ".inprogress") {
				return errors.Join(errors.New("the join has not begun"), err)
			}
			return nil
		})
		return line, document, resume
	}
	_, _, resumeDeleted := begin("deleted")
	_, _, resumeBatched := begin("batched")
	complete, document, resumeRepeated := begin("repeated")
	return func(t *testing.T) {
		s.await(t, time.Minute, s.S3[1], "DELETE /"+bucket+"/deleted", "", http.StatusNoContent)
		labtest.Eventually(t, time.Minute, func() error {
			return s.try(t, s.S3[1], "POST /"+bucket+"?delete", "<Delete><Object><Key>batched</Key></Object></Delete>", http.StatusOK, "<Deleted>")
		})
		if s.try(t, s.S3[1], complete, document, http.StatusOK, "</CompleteMultipartUploadResult>") == nil {
			t.Error("a Complete was acknowledged before there was an object")
		}
		resumeDeleted()
		resumeBatched()
		resumeRepeated()
		labtest.Eventually(t, time.Minute, func() error {
			return s.try(t, s.S3[1], complete, document, http.StatusOK, "</CompleteMultipartUploadResult>")
		})
		time.Sleep(time.Second)
		s.mustHold(t, bucket+"/repeated", "joined")
		s.mustHold(t, bucket+"/deleted", "")
		s.mustHold(t, bucket+"/batched", "")
	}
}
