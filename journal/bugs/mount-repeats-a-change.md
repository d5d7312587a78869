# A mount repeated a change that had taken effect

**State:** fixed. **Found by:** a tester.

**How it showed.** When a mount's agent was killed, a file that had been closed once, and then deleted by another client, came back. A repeated `rmdir` removed the lock that another machine had made since. A second tester got the same without any repeat: an `fsync` failed although it had landed, somebody deleted the file, and the close created it again. If the other client edited the file and kept its metadata, the close overwrote the edit.

**Cause.** Each repeat was a new request. Its only guard was `If-None-Match: *` or an ETag, and a later change can make either true again. The mount also took any version that carried its write's token for its own, though the token is metadata that other clients copy.

**Fix.** All changes but a rename in an own bucket, which has a token in the log, go through `remote/once.go`.

- A gateway already asks the agent before it commits, and names the write's id. The agent now passes that question on to the mount as an interim answer, and replies only once the mount's TCP has acknowledged it. So the mount knows every try that can take effect, even if the agent dies.
- Before it repeats, the mount has the log recall those ids, by a request whose condition no object meets. That is the agent's own mechanism. The log says whether a try took effect, and otherwise fences it.
- A link records nothing, and a proxy can acknowledge a question that it never delivers. After such a try the mount repeats only what is guarded by a version's id or an upload's id, since those never come back. A creation is not repeated: the mount looks for it for 2 s, and then fails with EIO.
- An open file keeps its failed writes, and recalls them before it creates its key again. It takes a version for its own only if the token, the ETag and the attributes all agree.

**Designs that lost.** A token that the mount chooses would need no interim answer, but the log's ids carry a position that a mount does not know, and a link would still need to know whether a try was ever let through. A reply from the mount would hold behind a TCP proxy too, but any HTTP proxy would then fail every write. Creating linked files by an upload would make them safe to repeat, but costs two more trips for each file, and gives a small file an ETag that is not its MD5.

**Cost.** One interim answer on loopback for each change. In a link, or behind a proxy, a creation whose answer is lost can now fail with EIO where it used to succeed. [That is an open bug](linked-creation-is-not-repeated.md). Two other ways to that EIO were then found by reading, and mended: an error other than SlowDown ended the wait for a lock, and a refusal was taken for doubt although the key still had the version before.

**Tests.** `lostAnswersAndLaterChanges`, `failedSyncAndDelete` and `failedSyncAndEdit` in `test/mount`, and [the contest](../mount-contest.md).
