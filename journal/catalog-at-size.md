# The catalog at size, on a quiet machine

## A wiped member

On 32 quiet cores, HEAD's p99 was 667 ms while a member was wiped and came back. The guess was that its copy of the tables held up the others.
**It was an election.** The benchmark always wiped `catalog-0`, which may be the leader, and raft misses a leader only after 600 to 1,200 ms. It now wipes a follower and the leader in turn.

| option | verdict |
| --- | --- |
| A shorter timeout | Not built. A leader on full cores would be unseated more often. |
| Force an election, as a handover does, when the leader's port refuses | Not built. A firewall that rejects one pair's packets would make the two take the leadership from each other. |
| **Raise raft's own timeout event early, in that case** | Chosen. The pre-vote passes only if both followers have lost the leader. A machine that falls silent still costs the whole timeout. |

On three cores, with 20,000 objects and 500 HEADs a second, the slowest HEAD then took 141 ms while the leader was wiped, and 30 ms for a follower.
