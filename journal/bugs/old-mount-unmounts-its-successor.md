# SIGTERM to an old mount unmounted its successor

**State:** fixed. **Found by:** a tester.

**How it showed.** An operator detached a busy mount, started another on its folder, and ended the old process. Later files went to the local disk in silence.

**Cause.** The mount unmounted by path, and Linux takes whatever is uppermost there. A mount could also be started on top of a running one, with the same result.

**Fix.** A mount notes its device number, and unmounts the path only if that still has it (`mountpoint.go`). It refuses to start on a running mount, and mounts that start together take turns by a lock on the folder's parent. The look and the unmounting are two calls, since `fusermount3` takes only a path.

**Cost.** None.

**Tests.** `successor` and `startTogether` in `test/mount`.
