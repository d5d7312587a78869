# Three small ways in which the product falls short of its promises

**State:** each row's own entry has its state and its test. Nothing is lost, and no answer is wrong. **Found by:** a review of the documents, by somebody who did not write them.

| what happens | promise | what is known |
| --- | --- | --- |
| If a gateway fails after a linked change, but before it has freed the key, other changes of that key get SlowDown for up to 60 s. | P101 allows that only for a write of unknown fate. | [Mended in part](failed-gateway-keeps-a-linked-key.md). |
| An idle store does not report functions that crash, are slow or cannot connect. | P89 | [Only a call would show that](idle-store-misses-its-functions.md). |
| rclone gets 403 under the policy for one prefix in the guide to expiring keys. | P58 | [Fixed](rclone-cannot-write-its-prefix.md). |

