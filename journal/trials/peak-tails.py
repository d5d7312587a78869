#!/usr/bin/env python3
"""Prints the mean and the tail of the reads in records of `make peak`. They vary less from run to run than the p99s do."""
import json
import sys

for name in sys.argv[1:]:
    with open(name) as file:
        run = json.load(file)
    begin = run["Traffic"]["Warmup"]
    end = begin + run["Traffic"]["Duration"]
    reads = [r for r in run["Records"] if r["Way"] != "upload" and begin <= r["Due"] < end]
    for size, least, most in (("small", 0, 64e6), ("medium", 64e6, 512e6), ("large", 512e6, 1e12)):
        waits = sorted(r["Wait"] / 1e6 for r in reads if least <= r["Size"] < most)
        if waits:
            tenth = waits[len(waits) * 9 // 10 :]
            print(
                f"{size}: {len(waits)} reads, mean {sum(waits) / len(waits):.1f}, p50 {waits[len(waits) // 2]:.1f},",
                f"slowest tenth {sum(tenth) / len(tenth):.1f}, p99 {waits[len(waits) * 99 // 100]:.1f}",
            )
