package memberclient

const (
	// LockPrefix is where package keylock keeps the locks of linked keys.
	LockPrefix = "mayfly/locks/"
	// RebuiltPrefix, followed by the epoch, is a lock on all of them, with which a rebuilt catalog begins.
	RebuiltPrefix = LockPrefix + "rebuilt/"
	// LockGate is written to keep out a lock that was given up, and may still be on its way. It is never removed.
	LockGate = "mayfly/lock-gate"
)
