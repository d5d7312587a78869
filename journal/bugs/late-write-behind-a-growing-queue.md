# A write that a proxy had held undid a delete, if the delay had grown in small steps

**State:** fixed. **Found by:** a tester, in [the fix for a late write on a prompt connection](late-write-on-a-prompt-connection.md).

**How it showed.** A client's clock was 3 s behind, and a proxy held one connection's writes for 0, 0, 2, 4, 6 and 6 s. The last revived a deleted key, in 12 of 12 runs.
So did the second of two held writes, with right clocks, if the connection's prompt writes had all got 501.

**Cause.** A lag was compared only with the one just before it. And a write that was not understood was refused before its lag was noted.

**Fix.** A lag is compared with the least that its connection has had, and such a write counts like any other (`s3api/origin.go`).

**Test.** The growing queue in `TestLateWritesAreNotTakenForAClocksAfterPrompterOnes`, and `TestAWriteThatIsNotUnderstoodStillShowsItsConnectionToBeOnTime`, in `internal/s3api`. Both fail without the fix.

**Cost.** A clock that is behind needs 22 s and not 2 to prove itself again, on a connection whose lag has crept up by 3 s. The header in which agents keep the lag has a fourth number.
