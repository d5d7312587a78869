# Stalled readers stall everyone, although they take next to nothing

**State:** fixed. **Found by:** review of ced245f.

**How it showed.** Beside 1,000 stalled readers on a link of 2 Gbit/s, a GET of 100 kB waited for more than the 3 s that are allowed.

**Cause.** A stream had its turn at the link for a whole piece of 2.6 MB before it sent any of it. The link then stood idle for bytes that were never taken.

**Fix.** With 32 streams or more, each books no more than its client has taken since it was last slow, or 64 KiB (`datapath/booking.go`).

**Test.** `TestACrowdOfStalledReadersBooksLittleOfTheLink` in `internal/datapath`, which fails without the fix.

**Cost.** In a crowd, a stream's first piece takes about seven writes in place of one. Not measured.
