Record

# What the fixes after 62376a93 cost

62376a93 and 9d13d8ba ran in turn, three times each, on 32 cores of an AMD EPYC that ran nothing else. The hypervisor withheld 0.01 to 0.4 % of them. All went through an agent.
9d13d8ba lets a Create wait for its entry, and has the mount's ids and tokens. Later fixes were not timed, and nor was any fix alone.

    mayfly bench writes --duration 1s --seed 4711 --ways agents --rows put.12kB,cli.32MB,whole.s5cmd,whole.crt

The task ran five times in each run, on a mount of `mayfly up --agents 1`, and its output was compared. It makes a folder and a script, changes the script's mode, copies a warm file of 200 MB to a temporary name, renames that, writes and removes an exit file, and appends to the script.

| the median of each run, in ms | 62376a93 | 9d13d8ba | the median's change |
| --- | --- | --- | --- |
| a PUT of 12 kB | 83, 84, 84 | 83, 82, 88 | none |
| an upload of 32 MB, as the CLI sends it | 226, 227, 228 | 305, 307, 302 | +78 ms, or 34 % |
| a pipeline by s5cmd | 1,197, 938, 911 | 1,035, 1,120, 1,073 | +135 ms, within the spread of 62376a93 |
| a pipeline by the Common Runtime | 1,153, 972, 915 | 1,048, 1,230, 1,205 | +233 ms, or 24 % |
| a task on a mount | 1,967, 1,825, 2,037 | 1,882, 2,145, 2,045 | +78 ms, within the noise |

The upload pays one trip to the bucket for its Create, and now takes 1.03 to 1.07 times the bare bucket's time, where it took 0.79 to 0.87. The pipelines take 0.31 to 0.34 and 0.59 to 0.74 of the bucket's, against 0.28 to 0.36 and 0.53 to 0.66.
Each run of a pipeline has only three samples. The fixes stay, whatever they cost.
