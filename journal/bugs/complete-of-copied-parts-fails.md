# A Complete that stores its copied parts failed in three ways

**State:** fixed. **Found by:** testers, on 62376a93.

| how it showed | cause | fix | test, which fails without it |
| --- | --- | --- | --- |
| Through an agent it got 503 after 9 s if its gateway died, while another was at work on the repeat | The agent lifted a repeat's deadline only for a copy | It does so for a Complete too, once a gateway has said that it copies | `TestTheRepeatOfACompleteHasTimeToStoreItsCopiedParts` in `agent` |
| In an outage, one of over ten parts was refused only after 15 s | The eleventh part had been waiting for its turn, and then opened its source under the request's context, which had not ended | It uses the context that the first failure ends | `TestThePartsThatWaitToBeRepaidFailWithTheFirst` in `store` |
| It got QuotaExceeded although its object fitted | The loan counted beside the parts that were about to end it | Such a part is judged as if its own loan had ended | `TestALoanThatIsBeingRepaidTakesNoRoomFromItsOwnParts` in `s3api` |

A tester also read that the parallel streams raced on the request's trace. They now have none, which the second test checks too.

A tester of these fixes found a fault in two of them:

- I first lifted the deadline for every Complete. So a plain one waited over 10 s for its 503 if its gateway died in an outage. `TestTheRepeatOfACompleteKeepsItsDeadlineUnlessItCopies` holds that.
- A Complete whose parts did not all fit stored those that did, and left its account at 150 % of its quota. The gateway now first tries their sum, and the third test demands that nothing is stored.

To exempt those parts from the quota would have been simpler, but one range can be borrowed 10,000 times.

**Cost.** An account can pass its quota by the size of one loan, until that upload ends or its parts are stored. If such a Complete's gateway dies during an outage of the bucket, its 503 waits for the second gateway's, as a copy's does.
