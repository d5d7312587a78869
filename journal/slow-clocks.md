Stands

# A slow clock proves itself only by echoing a refusal

## The rule of today

A write that looks late is refused, unless it carries proof that it was sent after a refusal of ours. The proof is [a hash of the dates](bugs/slow-clock-fails-on-two-keys.md) of the writes for which it was refused. The attempt passes only while those are unchanged, and is itself recorded a second later. So a proof that is held up undoes nothing later.

The hash covers each of the request's keys. A tester had shown that a copy's echo of one date, which was heard for its source, also excused the client's own later write of the target. `TestAnEchoExcusesOnlyTheKeyForWhichItWasRefused` holds that.

My first proof named the time of the refusal. That is a time of the store's clock, and the slow client's own later writes are recorded by its clock, so a proof that was held up undid them. I saw that when a tester found [the same mistake in a Complete](bugs/late-complete-of-a-slow-clock.md), and a tester of this fix showed it with boto3.

| option | outcome |
| --- | --- |
| A steady lag on one connection, or the pace of four attempts (below) | Removed. [A proxy produces both](bugs/steady-lag-passes-for-a-slow-clock.md). |
| No proof at all | Safe, and the least code. But boto3 with a clock a minute behind then fails for a minute, and for good on a key that another machine keeps writing. |
| A `ttl` that is 60 s after our refusal's true `Date` | Not built. It helps only the default read timeout. And with a timeout of 70 s, a proxy that answers 504 and delivers the request 10 s later produces the same `ttl`. |
| 403 `RequestTimeTooSkewed` | boto3 gives up at it. |
| The agent vouches for a local client's clock | Not built. The client may be a local proxy for another machine. |
| **A stamp in the refusal's `Date`, for botocore alone** | Chosen. Any timeout under a day leaves it readable, no gateway remembers anything, and the next attempt may go to any gateway. The price is one untrue header in one 503. |

The Go SDK needs no stamp, since it corrects its own dates. An agent passes the `Date` of this refusal on.

The rest of this page describes the rule that was removed.

## The problem

A client whose clock is a minute behind was refused while it shared an access key and an object with a prompt one, unless it repeated on one connection. AWS's Java SDK 2 closed its connection after each 5xx, so all four of its attempts failed.

## The options

| option | outcome |
| --- | --- |
| Keep the proof of a steady lag by the call's id, and not by the connection | Lets late writes through. A client with a right clock behind a queue of a minute sends four attempts, gives each up, and then deletes the key by another way. The gateway gets attempts 1 to 4, each a minute late. It is [the earlier argument](bugs/slightly-slow-clock-is-refused.md) with a longer lag. |
| The `ttl` that some SDKs compute from our last answer's `Date` | Not tried. Few send it. |
| Answer 403 `RequestTimeTooSkewed` | Not tried. Some SDKs then correct their clocks, but others give up. |
| **Hold the first three refusals for 2, 8 and 0 s, and believe the fourth attempt if each came in step** | Chosen. |

A sound rule needs evidence that an attempt was signed after its client had heard our refusal. A number is none, but the dates are: a client that hears us signs its attempts 2, 8 and 0 s apart.
One that times out signs them its timeout and its backoff apart, and it could pass only if its second gap were over 4 s longer than its third. No SDK's second backoff is that long.

## Three wrong guesses

The test plays 30,000 calls with timeouts of up to 10 s and three SDKs' backoffs, behind a proxy that delays every request and behind one that sends each as the last is answered. It caught my first two rules.

- *Any three attempts in a row may prove it.* The backoffs of attempts 5 to 8 are long and random, and matched the pace by chance. A call now has one chance, from its first attempt.
- *The lag may change by a second from one attempt to the next.* Dates have whole seconds, so a timeout of 1.85 s gave gaps of 2, 3 and 1. A client that has heard a refusal cannot sign sooner than we held it, so that side is now exact.
- *Holds of 2, 4 and 0 s are enough.* My test had only Java's short backoffs. A tester who did not write the rule played boto3's: 0.3 to 0.4 % of held-up calls passed, at timeouts of 1.5 to 2 s. With backoffs twice as long, up to 2.1 % did.
  Each could have revived a deleted key. The test now has those backoffs, and fails with the old holds.

## What is left

- A client whose second backoff is over 4 s longer than its third could still match the pace. It would also need a timeout of under 3 s, and a proxy that holds four requests for longer and keeps their sockets open.
- A client with three attempts, or one whose attempts reach different gateways, is refused as before. The gateways could share the refusals through the catalog, at a commit for each.
- The second refusal takes 8 s, where it took 2.
