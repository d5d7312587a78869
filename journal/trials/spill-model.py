"""A model of one gateway's core, shared equally by the reads that it has admitted. Others go to the bucket."""

import random

STEP = 0.002  # seconds
LOOK = 0.05
WORK = 0.025  # of the core, for one read
LEAST_RATE = 5.0  # reads a second


def play(rule: str, load: float, limit: float, memory: float) -> str:
    rng = random.Random(1)
    running: list[list[float]] = []  # arrival, work left
    waits: list[float] = []
    spilled = ended = looks_in_line = 0
    rate = pressed_until = 0.0
    for tick in range(int(60 / STEP)):
        now = tick * STEP
        if rng.random() < STEP / WORK * (load if now > 10 else 0.3):
            long_backlog = len(running) / max(rate, LEAST_RATE) > limit
            pressed = now < pressed_until
            if {"line": looks_in_line >= 3, "backlog": long_backlog, "both": pressed and long_backlog}[rule]:
                spilled += 1
                waits.append(rng.uniform(0.09, 0.15))
            else:
                running.append([now, WORK])
        for read in running:
            read[1] -= STEP / len(running)
        done = [now - arrival for arrival, left in running if left <= 0]
        running = [read for read in running if read[1] > 0]
        waits += done
        ended += len(done)
        if tick % int(LOOK / STEP) == 0:
            rate = (rate * memory + ended) / (memory + LOOK)
            ended = 0
            looks_in_line = looks_in_line + 1 if len(running) > 1 else 0
            if looks_in_line >= 3 or looks_in_line > 0 and now < pressed_until:
                pressed_until = now + 1
    waits.sort()
    busy = (len(waits) - spilled) * WORK / 60
    return f"p99 {waits[len(waits) * 99 // 100] * 1000:4.0f} ms, {spilled / len(waits):4.0%} spilled, core {busy:3.0%}"


for rule, limit in [("line", 0.0), ("backlog", 0.1), ("both", 0.05), ("both", 0.1), ("both", 0.2)]:
    print(f"{rule:8} {limit:4}", *(play(rule, load, limit, 3) for load in (0.5, 1, 2, 4)), sep=" | ")
