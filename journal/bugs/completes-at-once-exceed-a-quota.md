# Completes of copied parts that run at once can get QuotaExceeded although all fit

**State:** open. **Found by:** a tester, on the real programs.

**How it showed.** Four uploads of 6 MiB copied and 6 MiB new held 48 MiB under a quota of 50. Completed at once, two got 403. In turn, all succeeded, and so did a later repeat.

**Cause.** A part that repays a loan [is judged without that loan](complete-of-copied-parts-fails.md), but the other uploads' loans count beside their repaid parts until they end.

**What was considered.**

| option | why not |
| --- | --- |
| a repaid part takes its size off its loan's charge | The right fix. It changes what an account means, so nodes of 62376a93 would miscount, and it needs a level |
| exempt the parts if they add up to no more than the loan | The judge cannot tell how much has been repaid, and a client can go on borrowing meanwhile |
| the gateway tries again | Each round stores the bytes anew, and may let only one upload through |

**Test.** `TestLoansThatAreRepaidAtOnceFitAQuotaThatTheirPartsFit` in `internal/store` is expected to fail.
