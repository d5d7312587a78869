Stands, as amended by [platform-as-documented](platform-as-documented.md)

# Who may wake an instance

The handling of duplicates and of the limit on calls has since changed: see
[platform-as-documented](platform-as-documented.md).

## The problem

An instance is frozen between invocations, so each read must invoke its holders. Invoking a busy function starts a
second, empty copy. The starting design therefore let only a slot's owner invoke it.

## Options

**Through the owner.** A reader asks the owner to wake the instance. It adds a hop to every wake-up, and when a
gateway dies its instances cannot be woken until its slots have moved. Not built.

**By anyone, with a reserved concurrency of one.** A second invocation gets 429, which means "it is awake, and will
see what you wrote to its socket". Ownership then matters only for upkeep. Chosen. It needs a concurrency quota as
large as the fleet, which the rate of invocations needs anyway.

## What it takes to be right

- **A wake-up must not be lost.** A gateway writes a numbered *hold*, and invokes until the instance confirms it. The
  instance confirms nothing once it has decided to sleep, since it runs on for a moment before it is frozen.
- **Duplicates.** An invocation names the boot id that it means. Any other copy exits, unless its generation is newer,
  which shows the caller to be the stale one. So a duplicate is gone the first time that it is hit, whoever hit it.
  The price is that a silent death is known only after two cold starts in a row have exited.
- **A gateway that only ever gets 429** has no way to tell the instance its address. So instances dial every gateway,
  and an invocation ends after 10 s however busy it is.
- **A paused instance** holds its function's one unit of concurrency. Its slot stays out of use until it returns or the
  platform ends the invocation.

## A risk on AWS

Lambda is reported to limit each function to ten invocations a second for each unit of its concurrency. At the
benchmark's peak an instance is invoked about five times a second. With that limit switched on in the stand-in
(`--scheduler-flag=--limit-function-rate`), the 10 MB p50 was 41, 40, 40 ms against 49, 43, 40 without, and all bytes
still came from memory: a refused wake-up is one more missing column. A much hotter, narrower pool would fall back to
the bucket more often. None of this has been run on AWS.
