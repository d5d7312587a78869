Record

# The reproductions of earlier bugs, at 61f89ed2

236 of 239 held. They ran ten at a time beside the whole test suite, at a load average of 100 to 130. The two of C22 need 25 GB of disk each, and were left out.

| case | what happened | what followed |
| --- | --- | --- |
| W11, a linked copy's date | A read with that date got 501. | That is [the rule for dates](../test-changes.md). |
| C28, stalled uploads beside a long write | One PUT of six stalled for 3.9 s, where 3 are allowed. | At a load of about 16 it held three times, as did 1a3612a1 in turn with it. That shows no cause. |
| S4, a Complete beside a disabled key | Its catalog did not start within 25 s, so the case itself never ran. | It held once at a load of about 16. The members' logs were not kept, and the cause is unknown. |

H2, which had failed once before, held. [Its cause has been found and fixed](../bugs/salvage-ends-before-the-members-notice.md).
