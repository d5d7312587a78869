//go:build !linux

package connlimit

import (
	"errors"
	"syscall"
)

type watcher struct{}

func newWatcher() (*watcher, error) { return nil, errors.ErrUnsupported }

func (*watcher) watch(syscall.RawConn) (int, error) { return 0, errors.ErrUnsupported }

func (*watcher) next() (int, error) { return 0, errors.ErrUnsupported }

func (*watcher) close() error { return nil }
