# Beside 64 uploads, a listing through an agent broke off at its gateway's death

**State:** fixed. **Found by:** a tester of agents, who did not write the code.

**How it showed.** The listing was passed on as it came, and so could not be repeated.

**Cause.** Uploads' large buffers, which only save system calls, had taken the budget in which answers are held.

**Fix.** Answers have a further budget of their own, a sixteenth of the memory limit.

**Test.** `TestUploadsLeaveRoomForAListing` in `internal/agent`, which fails without the fix.

**Cost.** Up to 16 MB of the garbage collector's headroom, by default.
