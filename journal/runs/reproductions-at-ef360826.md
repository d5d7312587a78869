Record

# The testers' reproductions, at ef360826

The testers of 62376a93 left a reproduction for most of their finds. 78 of them ran on the real programs of ef360826, seven at a time, on a machine that other tests kept busy.
They were those of every loss, wrong answer and hole, of six outages, and of two overloads. 76 held. These two did not:

- [Two linked uploads of one second](../bugs/linked-uploads-of-one-second-pass-for-one.md) still pass for one version.
- [A client's hang-up](../bugs/hang-up-counts-as-a-failure.md) raised `requests-failing`. That case had held after its fix, and was not run again.

The reproductions of older bugs ran only in part. Neither the soak nor `make planted` has run on these fixes.

CI failed once on the way, at 633b3136, in `TestACatalogThatHasLostTheBucketIsNotReplacedWhileItAnswers` alone. A founder could lose the bucket before it had learnt its store's id, which e87c06fe mends.
