Stands

# A short manual

docs/ had 68,000 words at 45033b0, and 57,600 at 72d26606, by `wc -w`. The goal was 30,000. Trimming each page as its subject changed had hardly helped, because each change brought words of its own.
So the long pages were written anew, by asking of each sentence what a reader would do differently for knowing it.

| what left | where it is now |
| --- | --- |
| a row for every promise, with the names of its tests: 7,500 words | [a snapshot](runs/promises-and-their-tests.md). The numbered list is the one that is kept up |
| the checker's manual | beside its code, in `lab/check/README.md`, at half the length. Its flags' help says the rest |
| the table of what holds under which fault, which stood on three pages | once, among the promises |
| how the agent polls, leases and reads ahead | the comments of its package, and [its entry](agent.md) |
| problems and alerts, each with its remedy, in two tables | one table. `mayfly status` prints each remedy |
| figures of earlier releases | [the baseline's results](runs/baseline-results.md) |
| the bounds on strangers, port by port | [their entry](strangers.md) |
| a row for each small package | the package's own first comment |

Limits, reasons, formats and upgrade steps stayed. Merging pages was rejected: it saves only headings, and breaks the links of this journal.
The index of bugs had listed some as open that were fixed, so the known issues are now the only such list.
