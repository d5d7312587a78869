Stands

# A Create still takes its trip

This is a design and its model. None of it is built.

## The problem

With [one trip for a new key](one-trip-for-new-keys.md), an upload of 32 MB by the CLI takes 1.17 of the bare bucket's time, against a goal of 0.8. It waits for three trips in a row: the Create, the slowest part and the Complete.
The Create stores no data. By arithmetic, its 75 ms are 0.27 of that ratio.

## The options

| option | what survives the death of the gateway and the leader | what is wrong |
| --- | --- | --- |
| raft publishes the upload, as an intent that is resolved and has no entry yet | the upload, and its place in listings | A loss of power within 0.1 s loses it. A judge ignores other leaders' verdicts, which is safe only for intents that it has read in the log. Here it could abort an upload that it later settles, and so bring it back |
| **the id carries the command** | the upload, from its next request on | see the two gaps below |

## The design

1. The gateway looks the key up. The id gets the bucket's incarnation, the key's stamp, the date, the log's position, the initiator and the attributes, sealed with the cluster secret. Without the seal, a client could give an upload an ACL that its policy forbids.
2. The gateway tells its client the command's id, as for any write, so that an agent's repeat can recall it. It answers once the leader has queued the command, and sends that again until it is logged.
3. The command takes its stamp from the id, and not from the key as it is then. Otherwise a copy onto itself could undo a write that came after the answer.
4. An upload is open if it has a record, or if its id has not expired, its bucket is the same, and the log does not remember its command. A request that finds the second case sends the command.
   A part need not wait for that before it reads its body, but must before a plain commit, whose refusal would release its bytes.
5. A listing of uploads waits for the Creates in the leader's queue. A new leader's also waits until the gateways have sent theirs again.
6. The Create takes its trip if its attributes are large, if its client is a guest, or if the leader has stored no entry in the last second. So only an outage's first second sees a 200, which the checker's rule must then allow.

[The model](trials/create-without-a-trip-model.patch) has 735 states, and catches eight mistakes in these rules.

## Two gaps that the model shows

Both need the gateway and the leader to die within about 75 ms of the answer.

- **Listings lack the upload until its first request.** Nobody knows of it but its client. That is an exception to the second promise, which would have to be stated.
- **A first request that comes after the id has expired gets NoSuchUpload.** Receipts last 2,048 entries, which is 40 s in a busy log, and htslib can take longer over its first part. So the log needs a mark of its own for such a command.
  At 131,072 entries that would last 44 minutes, and take about 12 MB at 200 uploads a second. A salvage must end those ids too, which the head's horizon can do.

## Why it is not built

It changes a promise, the checker's rules and every request that names an upload, and copies in parts were changing the same requests at the time. It could not have been tested under faults in the time that was left.
