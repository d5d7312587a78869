# A write that a proxy held up could undo a later call, if its client's clock was ahead

**State:** fixed, but for a delay that equals the clock's lead. **Found by:** a tester of the core.

**How it showed.** With a clock 60 s ahead, a PUT that a proxy held for 10 s revived a key that the same client had deleted meanwhile. The attempt had no later attempt in the log, and its socket stayed open.

**Cause.** A write's date was recorded as no later than its arrival, so that a fast clock would hold up nobody. And a request that did not look late was compared with nothing.

**Fix.** A request that arrives 2 s or more before its date is also recorded with that whole date, under a second name for its signer. Its lead travels in the spare bits beside a flag, which a leader of 62376a93 ignores. Every request that is not prompt, whether early or late, is compared with both names.
A prompt one is still compared with nothing, so no wrong clock holds up a right one.

| option that lost | why |
| --- | --- |
| a second commit for the second date | It costs a trip. |
| only the whole date, under the second name | Built first. A tester showed that a gateway of 62376a93, which looks under the first name alone, then let a held write through during the upgrade. |
| whole dates under the one name | A date in the future hides the prompt writes that follow it. An echo that was held up would then have undone those. |

**What cannot be fixed.** A request that is held for as long as its clock's lead, give or take 2 s, is byte for byte a prompt one from a right clock. To refuse it, one fast clock would have to get all right ones refused for up to 15 minutes.

**Cost.** A write by a fast clock reads the catalog once more. After it, a wrong clock that is less far ahead is refused that key, with the same access key, until it has passed that date or echoes the refusal.
The same tester found that a lead of about a second was still cut off, so that two dates which differed by two counted as differing by one. Such a date is now recorded whole.
That tester also filled the table with 640,000 dates of a clock that was 880 s ahead. Their slots' lowest dates were then taken for those of every key that a slot lacked, which refused other users' slow clocks, and hid later writes from an echo.
Spilled dates are now cleared by the time of arrival, and looked for over 40 minutes. `TestASlotThatIsFullOfAFastClocksDatesStaysExactForOthers` holds that.

**Tests.** `TestAFastClocksWriteIsNotedByItsArrivalAndByItsDate` in `catalog`, and `TestAHeldWriteOfAFastClockUndoesNoLaterCallOfThatClock`, `TestAHeldWriteOfAClockThatIsASecondAheadUndoesNoLaterCall` and `TestAnEchoOfAFastClocksWritePassesItAndNoLaterOne` in `internal/s3api` fail without the fix.
