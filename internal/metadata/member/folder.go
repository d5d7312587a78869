package member

// This file keeps a member to its own files, since its folder may hold other programs' too, as /var/lib does.
//
// All scratch files lie in etcd/, under names that begin with a random tag. Only such names are ever removed.
// Beside etcd/ there are the lock, to which nothing is written, and the note, which lineage.Notebook.CheckOwn vouches for.
// Its credentials lie in tls/, where operators use them to ask for its status, unless another program's are there.

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"mayfly/internal/cluster/network"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/identity/lineage"
)

const (
	scratchFolder = "etcd"
	tlsFolder     = "tls"
	lockFile      = "lock"
)

// scratchName matches what rand.Text gives, and the names that the tables derive from that.
var scratchName = regexp.MustCompile(`^[A-Z2-7]{26}($|[.-])`)

// NewScratch returns an unused path in a member's folder. The member's next process removes whatever is left there.
func NewScratch(dir string) string { return filepath.Join(dir, scratchFolder, rand.Text()) }

// dataDir holds one directory for each incarnation, and all other scratch files.
func (m *Member) dataDir() string { return filepath.Join(m.cfg.Dir, scratchFolder) }

// prepareDir locks the directory, and discards what an earlier process left.
func (m *Member) prepareDir() (unlock func() error, err error) {
	if !wasAMembers(m.cfg.Dir) { // there, a note that cannot be read is a damaged one
		if err := lineage.NewNotebook(m.cfg.Dir).CheckOwn(); err != nil {
			return nil, fmt.Errorf("--dir %s: %w: give the member a folder of its own", m.cfg.Dir, err)
		}
	}
	if err := os.MkdirAll(m.cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := fileutil.TryLockFile(filepath.Join(m.cfg.Dir, lockFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("--dir %s is in use: %w", m.cfg.Dir, err)
	}
	if err := m.renewScratch(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock.Close, nil
}

func (m *Member) renewScratch() (err error) {
	for _, left := range scratchIn(m.cfg.Dir) {
		err = errors.Join(err, os.RemoveAll(left))
	}
	m.scratch = NewScratch(m.cfg.Dir)
	if err := errors.Join(err, os.MkdirAll(m.scratch, 0o700)); err != nil {
		return err
	}
	credentials := filepath.Join(m.cfg.Dir, tlsFolder)
	if !network.MayWriteFiles(credentials) {
		credentials = m.scratch
	}
	m.files, err = m.cfg.Network.WriteFiles(credentials)
	return errors.Join(err, tables.CheckDir(m.scratch))
}

// scratchIn lists what members have left in a folder.
func scratchIn(dir string) (paths []string) {
	entries, _ := os.ReadDir(filepath.Join(dir, scratchFolder)) // a new folder has none, and a broken one fails the next step
	for _, e := range entries {
		if scratchName.MatchString(e.Name()) {
			paths = append(paths, filepath.Join(dir, scratchFolder, e.Name()))
		}
	}
	return paths
}

// wasAMembers reports whether a member has run in a folder. An earlier release that ended in good order left etcd/ empty.
func wasAMembers(dir string) bool {
	_, noLock := os.Lstat(filepath.Join(dir, lockFile))
	entries, noScratch := os.ReadDir(filepath.Join(dir, scratchFolder))
	return noLock == nil && noScratch == nil && (len(entries) == 0 || len(scratchIn(dir)) > 0)
}
