Stands

# A slow clock proves itself by the pace of its attempts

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
