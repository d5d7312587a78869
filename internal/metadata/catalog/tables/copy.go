package tables

// A member fills its tables by copying another's files, as a tar stream. A large copy takes
// longer than etcd keeps the batches that are published meanwhile. But a table never changes
// once it is written, so a second round brings only the new ones, and the rounds get shorter.

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	// A copy whose last round was this short can catch up from etcd's history.
	shortRound = 3 * time.Second
	mostRounds = 10
)

// Request asks for one round of a copy.
type Request struct {
	// Origin names the tables from which the earlier rounds came. Others use the same names for other files.
	Origin string
	Has    map[string]bool
}

// originRecord is the PAX record in which each file's header has the Origin.
const originRecord = "MAYFLY.origin"

// Send writes one round of a copy. The files that the receiver has are only named, as links.
func (t *Tables) Send(request Request, to io.Writer) error {
	if request.Origin != "" && request.Origin != t.id {
		return errors.New("the tables have been replaced since the copy began")
	}
	frozen, names, err := t.freeze()
	defer os.RemoveAll(frozen)
	archive := tar.NewWriter(to)
	for i := 0; i < len(names) && err == nil; i++ {
		name := names[i]
		header := &tar.Header{Name: name, PAXRecords: map[string]string{originRecord: t.id}}
		if request.Has[name] {
			header.Typeflag = tar.TypeLink
			err = archive.WriteHeader(header)
		} else {
			err = t.sendFile(archive, header, filepath.Join(frozen, name))
		}
	}
	if err != nil {
		return err
	}
	if err := archive.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: "."}); err != nil { // see receive
		return err
	}
	return archive.Close()
}

func (t *Tables) sendFile(archive *tar.Writer, header *tar.Header, path string) error {
	data, err := t.readSound(path)
	if err != nil {
		return err
	}
	header.Size = int64(len(data))
	if err := archive.WriteHeader(header); err != nil {
		return err
	}
	_, err = archive.Write(data)
	return err
}

// Fetch fills the new directory dir with what Send writes at the other end of ask, and opens it.
func Fetch(ctx context.Context, dir string, ask func(context.Context, Request) (io.ReadCloser, error)) (t *Tables, err error) {
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}()
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	var request Request
	for range mostRounds {
		began := time.Now()
		stream, err := ask(ctx, request)
		if err != nil {
			return nil, err
		}
		request, err = receive(root, tar.NewReader(stream))
		stream.Close()
		if err != nil {
			return nil, err
		}
		if time.Since(began) < shortRound {
			break
		}
	}
	return Open(dir)
}

// receive makes root hold just the files of one round, and returns the request for the next.
// A tar stream that is cut between two files looks whole, so a directory marks its end.
func receive(root *os.Root, archive *tar.Reader) (Request, error) {
	next := Request{Has: map[string]bool{}}
	named := map[string]bool{}
	for {
		header, err := archive.Next()
		if err != nil {
			return next, fmt.Errorf("the copy broke off: %w", err)
		}
		if header.Typeflag == tar.TypeDir {
			return next, removeOthers(root, named)
		}
		next.Origin = header.PAXRecords[originRecord]
		named[header.Name] = true
		if strings.HasSuffix(header.Name, ".sst") { // the manifest grows
			next.Has[header.Name] = true
		}
		if header.Typeflag == tar.TypeLink {
			continue
		}
		file, err := root.Create(header.Name)
		if err != nil {
			return next, err
		}
		_, err = io.Copy(file, archive)
		if err := errors.Join(err, file.Close()); err != nil {
			return next, err
		}
	}
}

func removeOthers(root *os.Root, named map[string]bool) error {
	files, err := fs.ReadDir(root.FS(), ".")
	for _, file := range files {
		if !named[file.Name()] {
			err = errors.Join(err, root.Remove(file.Name()))
		}
	}
	return err
}
