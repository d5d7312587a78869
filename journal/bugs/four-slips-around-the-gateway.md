# Four slips: a password in errors, two losses of log lines, and a late keep-alive

**State:** fixed. **Found by:** testers of the operator's tools and of the core, who did not write the code. The first three were found by reading.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Errors printed a password in `--admin-url` | They quoted the flag | They leave the login out. `url.Redacted` would miss a URL that does not parse | `TestNoErrorShowsThePasswordOfAnAdminURL` |
| At `--access-log-limit 16MiB`, a full batch of lines was dropped | It was larger than one file | Lines are written a MiB at a time | `TestNeitherATornLineNorALargeBatchCostsTheLogAnotherLine` |
| A line that a kill had torn spoilt the first after the restart | Only the process knew of the tear | The file's last byte is read at the start | the same |
| A slow copy's answer began after 12.6 s, not 10 | The time to open its source did not count | It counts from the arrival | `TestACopyIsKeptAliveTenSecondsAfterItsArrival` |

**Cost.** None.
