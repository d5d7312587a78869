Record

# Writes and pipelines at a2702ca3

These medians over the bare bucket's were in the results until a run in turn with b4d63ebe replaced them. Up to 4.4 % of the cores were withheld, and early parts were off.
The pipelines are worse here than in that later run. The two differ in their build, their seeds and the share withheld, and the cause was not traced.

| row | three runs |
| --- | --- |
| a PUT of 12 kB; 1 MB; 10 MB | 1.47, 1.42, 1.57; 1.38, 1.24, 1.40; 0.68, 0.67, 0.72 |
| 32 MB by the AWS CLI | 0.93, 0.83, 0.78, with p99s of 1.13, 0.94 and 0.76 |
| whole pipelines by s5cmd | 0.36, 0.33, 0.28 |
| by the Common Runtime | 0.54, 0.52, 0.59 |
| by a client that asks for all its ranges at once | 0.61, 0.59, 0.67 |
