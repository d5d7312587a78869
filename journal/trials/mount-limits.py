"""Pushes a mount to its limits, and checks every byte. Usage: mount-limits.py FOLDER CASE..., as in 'crowd(300, 20000)'."""
import concurrent.futures
import mmap
import os
import random
import subprocess
import sys
import time

root = f"{sys.argv[1]}/{os.getpid()}"
os.mkdir(root)
times = {}


def timed(name, call, *arguments):
    began = time.monotonic()
    result = call(*arguments)
    times.setdefault(name, []).append((time.monotonic() - began) * 1000)
    return result


def write(path, data):
    with open(path, "wb") as f:
        f.write(data)


def expect(path, data):
    with open(path, "rb") as f:
        assert f.read() == data, path


def shell(name, script):
    timed(name, lambda: subprocess.run(["bash", "-euo", "pipefail", "-c", script], cwd=root, check=True))


def calls():
    for i in range(20):
        path = f"{root}/{i}"
        timed("create", write, path, b"x" * 20000)
        timed("overwrite", write, path, b"y" * 20000)
        timed("stat", os.stat, path)
        timed("read", expect, path, b"y" * 20000)
        timed("rename", os.rename, path, path + "r")
        timed("unlink", os.unlink, path + "r")
        timed("mkdir", os.mkdir, path)


def crowd(tasks, size, shared=False):
    reference, folder = os.urandom(size), f"{root}/crowd{size}{shared}"
    os.mkdir(folder)
    write(f"{folder}/reference", reference)
    places = [folder if shared else f"{folder}/{i % 16}/{i}" for i in range(tasks)]

    def task(i):
        timed("read", expect, f"{folder}/reference", reference)
        timed("write", write, f"{places[i]}/{i}.tmp", reference[i:])
        timed("rename", os.rename, f"{places[i]}/{i}.tmp", f"{places[i]}/{i}")
        timed("back", expect, f"{places[i]}/{i}", reference[i:])

    with concurrent.futures.ThreadPoolExecutor(tasks) as pool:
        list(pool.map(lambda place: os.makedirs(place, exist_ok=True), places))
        timed("all", lambda: list(pool.map(task, range(tasks))))


def held(files):
    """A merge, which has all its inputs open and reads a little of each in turn."""
    data, paths = os.urandom(2 << 20), [f"{root}/held{i}" for i in range(files)]
    with concurrent.futures.ThreadPoolExecutor(30) as pool:
        list(pool.map(lambda path: write(path, data), paths))
    opened = [timed("open", os.open, path, os.O_RDONLY) for path in paths]
    for f in opened:
        os.posix_fadvise(f, 0, 0, os.POSIX_FADV_DONTNEED)
    for at in range(0, len(data), 1 << 19):
        for f in opened:
            assert timed("read", os.read, f, 1 << 19) == data[at:at + (1 << 19)]
    for f in opened:
        os.close(f)


def many(files):
    folder = f"{root}/many"
    os.mkdir(folder)
    with concurrent.futures.ThreadPoolExecutor(500) as pool:
        timed("create", lambda: list(pool.map(lambda i: write(f"{folder}/{i}", b"x" * 100), range(files))))
    shell("ls", f"test $(ls -f many | wc -l) = {files + 2}")
    shell("ls -l", f"test $(ls -l many | grep -c ' 100 ') = {files}")
    shell("rm of 100", "rm many/{0..99}")


def tree(source):
    shell("tar x", f"mkdir tar && tar c -C {source} . | tar x -C tar")
    shell("diff", f"diff -r {source} tar")
    shell("git commit", "cd tar && git init -q && git add . && git -c user.name=a -c user.email=a@example.com commit -qm all")
    shell("git clone", "git clone -q tar clone && git -C clone fsck && test -z \"$(git -C clone status -s)\"")
    shell("mv", f"mv clone moved && diff -r -x .git {source} moved")
    shell("rm -r", "rm -r tar moved")


def large(gibibytes):
    """A file that is written in order, synced as it grows, edited at random, and read."""
    block, path, edits = bytearray(os.urandom(1 << 24)), f"{root}/large", {}

    def content(i):
        block[:8] = i.to_bytes(8, "little")
        return block

    count = gibibytes << 6
    with open(path, "wb", buffering=0) as f:
        timed("write", lambda: [f.write(content(i)) for i in range(count)])
        timed("first sync", os.fsync, f.fileno())
        for i in range(count, count + 5):
            f.write(content(i))
            time.sleep(0.3)
            timed("sync", os.fsync, f.fileno())
    with open(path, "r+b", buffering=0) as f:
        with mmap.mmap(f.fileno(), 0) as mapped:
            for i in random.sample(range(count), 50):
                edits[i] = random.randrange(len(block))
                timed("mapped write", mapped.__setitem__, (i << 24) + edits[i], 7)
            timed("msync", mapped.flush)
        for i in random.sample(sorted(set(range(count)) - set(edits)), 50):
            edits[i] = random.randrange(len(block))
            os.pwrite(f.fileno(), b"\7", (i << 24) + edits[i])
        timed("sync of 50 edits", os.fsync, f.fileno())
    with open(path, "rb", buffering=0) as f:
        os.posix_fadvise(f.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        for i in range(count + 5):
            got, want = timed("read 16 MiB", f.read, len(block)), content(i)
            assert got == (want[:edits[i]] + b"\7" + want[edits[i] + 1:] if i in edits else want), i
            if i % 64 == 63:
                os.posix_fadvise(f.fileno(), 0, i << 24, os.POSIX_FADV_DONTNEED)
    os.unlink(path)


for case in sys.argv[2:]:
    times.clear()
    eval(case)
    figures = ((name, sorted(took)) for name, took in times.items())
    print(case, "; ".join(f"{name} {t[len(t) // 2]:.1f}" + (f"/{t[len(t) * 99 // 100]:.0f}" if len(t) > 1 else "") for name, t in figures), flush=True)
