# Calls on a mount hung or failed without need, and one open was not authorised

**State:** fixed. **Found by:** testers.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `rename(p, p)` hung its folder for good | The kernel sends it if the key is replaced between its two lookups, and the mount took one lock twice | It does nothing | `TestARenameOntoItselfDoesNothing` |
| In an outage, eight stats of one name took 36 s each, in turn | The kernel sends one name's lookups in turn, so the mount cannot see that they have waited | A lookup that has waited out an outage answers for its name for half a second more | `TestLookupsOfOneNameWaitOutAnOutageTogether` |
| A gateway's death failed linked closes | Its locks last 60 s, and the mount gave up after 30 | A change that gets SlowDown is repeated for 75 s | `TestAChangeOutwaitsTheLockOfADeadGateway` |
| An open file was unreadable after a change of keys, even to new opens | Its hold had the old key, and the mount opened a version anew only after ESTALE | It does so after any second failure | `holdFails` |
| A read panicked beside a `truncate` of a linked file | It had chosen its range, and then opened the new and shorter version. That was read from the code: the test makes the old mount fail such a read, but not panic | A read takes its ranges and their base at one moment, and begins again with a new base | `readsBesideTruncation` |
| Every write failed once the scratch folder had been made anew | The mount kept the removed folder open | It opens the path again, unless the mount hides that | `scratchMadeAnew` |
| A file that was open already could be opened again after its KMS key had been disabled | Only the first open sent a GET, and a HEAD checks no key | Each open sends one | `eachOpenIsAuthorised` |

**Cost.** A lookup can fail at once in the half second after an outage of over 30 s. Opening a file that is open already costs as much as its first open.
