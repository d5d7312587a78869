# A scratch disk that lost bytes broke off slow downloads

**State:** fixed. No byte was wrong. **Found by:** a tester, who damaged a gateway's scratch files from outside.

**How it showed.** 4 and 3 of 30 slow downloads ended in mid-body, in two runs, though their bytes were in memory and in the bucket.

**Cause.** Bytes that wait on the disk count as given. Only a failure to write them there made the stream fetch them again, and a failure to read them back went to the client.

**Fix.** The stream goes back to the first byte that the client has not had, and fetches from there.

**Test.** `TestBytesThatTheScratchDiskLosesAreFetchedAgain` in `internal/datapath`, which fails without the fix. In the tester's case all 30 downloads are now whole, with 27 files damaged.

**Cost.** None while the disk is sound. Otherwise up to a stripe is fetched again for each failure.
