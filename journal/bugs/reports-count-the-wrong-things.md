# Reports and bills counted the wrong things, and kept strangers' names

**State:** fixed. **Found by:** testers.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| 2,000 refused requests, or posted timings, with long names took a gateway past its memory limit for a day | Four places cut a name by slicing, which keeps the whole text | `timing.Cut` makes a copy, and all of them call it | `TestACutNameKeepsNoLongerTextInMemory`, `TestAPostedTimingKeepsOnlyAShortNameAndKnowsItsVirtualHost` |
| A stranger made a finished run's bill many times higher | Only a 403 was taken for a stranger's refusal | No failed request counts unless somebody is known to have signed it. A gateway tells an agent that | `TestAStrangersRefusedRequestIsNotTimed` |
| A key without a slash, under a virtual host, had no bytes | The agent took it for a bucket | The gateway decides that, once it knows the bucket | the second of the first row |
| A link's first reads counted as a gateway's memory | Bytes that passed through no stream were taken for a tiny object's | They are counted as they pass | `TestBytesThatALinkPassesOnAreReportedAsTheBuckets` |
| Four open copies of an object were billed as stored bytes | An account has the whole size of an upload's loan, and only versions were known to share bytes | A loan bears an equal share | `TestAnOpenCopyIsBilledForItsShareOfTheSourceAlone` |
| Other users paid for renames | The list of verbs that change something lacked it | It has it | `TestARenameIsBilledAsAChange` |

**Cost.** One short copy for each request. The scan for copies also reads the records of open parts.

**Left.** A gateway still believes whatever a user's agent posts, as [the guide](../../docs/guide/report.md) says. An agent's own key need have no right to the buckets that its clients use, so no right could be asked of it.
