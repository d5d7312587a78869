# The bucket's requests at the peak

## The problem

The peak's report said $47 an hour, against a goal of 32. It multiplied every request by the share, although there is only one log at any share, and that was already near its cap of 100 entries a second.

## The log's budget

A commit's median wait in ms and the entries a second, **modelled**: arrivals are random, each request takes 30 to 80 ms, and entries are applied in order. *Patient* commands are the intents of 8 MiB parts, whose segments take 40 ms longer anyway.

| | 34 commands a second | a fifth of the peak: urgent, patient | the whole peak |
| --- | --- | --- | --- |
| a gap of 10 ms, as before | 69.8; 32 | 73.2, 72.7; 91 | 73.5; 100 |
| a gap of 20 ms | 73.0; 28 | 77.6, 76.8; 50 | 77.1; 50 |
| a budget of 50 a second | 69.9; 32 | 77.4, 76.6; 50 | 77.0; 50 |
| **the same, and patient commands wait 25 ms** | 69.5; 33 | 71.9, 77.7; 50 | 76.9; 50 |
| a budget of 40 | 69.7; 32 | 78.8, 78.8; 40 | 79.5; 40 |

The last two rows were modelled with a least gap of 5 ms, which gains 0.4 ms at most. It stays at 10, so that receipts last as long as before.
