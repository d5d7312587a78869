#!/usr/bin/env python3
"""Runs the measurements of journal/what-earns-its-place.md: ablation.py SET SHARE SHARES [DEADLINE]."""
import glob, json, math, os, random, re, statistics, subprocess, sys, time
OUT = os.environ.get("ABLATION_OUT", "/tmp/ablation")
TINY = os.environ.get("TINY")
# A Plackett-Burman design: each column is off in six runs of twelve, and any two columns are balanced.
COLUMNS = "guess lookahead deal spare copies ahead lag hedge seed nothing1 nothing2".split()
FIRST = "++-+++---+-"
DESIGN = [[c for i, c in enumerate(COLUMNS) if FIRST[(i - r) % 11] == "+"] for r in range(11)] + [[]]

def run(args, off):
    p = subprocess.run("timeout 200 " + args, shell=True, text=True, capture_output=True, env=dict(os.environ, WITHOUT=",".join(off)))
    if p.returncode:
        print("FAILED", off, (p.stdout[-100:] + p.stderr[-200:]))
    return p.stdout

def bench(args, off, seed, gbit=1000):
    tiny = " --read-rate 50MB --duration 3s" if TINY else ""
    return run(f"bin/mayfly bench {args} --against none --seed {seed} --scratch /dev/shm --up=--gateway-flag=--network-gbit={gbit}{tiny}", off)

def rows(names, off, seed, gbit=1000):
    m = {}
    for row, text in re.findall(r"== mayfly, (\S+) ==\n(.*?)(?=\n==)", bench(f"--rows {names} --duration 10s", off, seed, gbit), re.S):
        for label, key in ("read 10-64", "s"), ("read 64-512", "l"), ("write cli 10-64", "w"):
            if f := re.search(label + r" +\d+ +(\S+) +(\S+)", text):
                m[f"{row[:3]}.{key}50"], m[f"{row[:3]}.{key}99"] = float(f[1]), float(f[2])
        m[row[:3] + ".gbs"] = float(re.search(r"billed_gb_s_per_gb=([\d.]+)", text)[1])
    return m

def steady(args, off, seed, gbit=1000):
    text, m = bench(args, off, seed, gbit), {}
    if TINY:
        print(text)
    for name, p50, p99 in re.findall(r"^ +read\.(\S+) +\d+ +\d+ +([\d.]+) +([\d.]+)", text, re.M):
        m[name + ":50"], m[name + ":99"] = float(p50), float(p99)
    m["gbs"] = float(re.search(r"billed_gb_s_per_gb=([\d.]+)", text)[1])
    return m

def peak(off, seed):
    share, warm, length = (0.02, 1, 2) if TINY else (0.2, 3, 10)
    out = f"{OUT}/peak{time.time_ns()}"
    os.makedirs(out)
    # Only variants are compared, so the bare bucket's records are left empty and it is not played.
    json.dump({"Traffic": {"Machines": 1}, "Played": [0]}, open(f"{out}/peak-share{share}-machines20-seed{seed}-{warm}s+{length}s-slow4-bucket.json", "w"))
    text = run(f"bin/slow4/mayfly-lab peak --share {share} --gateways {1 if TINY else 5} --warmup {warm}s --duration {length}s --seed {seed} --scratch /dev/shm --out {out}", off)
    if TINY:
        print(text)
    records = [r for r in json.load(open(glob.glob(out + "/*agents*")[0]))["Records"] if warm * 1e9 <= r["Due"] < (warm + length) * 1e9 and not r.get("Error")]
    m = {}
    for key, upload, small, qs in ("s", False, True, (50, 90, 99)), ("l", False, False, (50, 90)), ("w", True, True, (50, 90)):
        waits = sorted(r["Wait"] / 1e6 for r in records if ("pload" in str(r["Way"])) == upload and (r["Size"] < 64e6) == small)
        m["n" + key] = len(waits)
        for q in qs if waits else ():
            m[f"{key}{q}"] = waits[math.ceil(q / 100 * len(waits)) - 1]
    if f := re.search(r"([\d.]+) GB-seconds", text):
        m["gbs"] = float(f[1])
    return m

def jobs(name):
    design = lambda kind, f: [(kind, ",".join(off), lambda off=off: f(off, 101 + ("seed" in off))) for off in DESIGN]
    if name == "peak":
        return design("peak", peak)
    link = [("link", f"{seed}/{g}", lambda seed=seed, g=g: rows("scatter.x10,shared.x10", [], seed, g) | steady("peak --mix 10MB=15,100MB=55 --hot 3GB --warmup 1s --duration 8s", [], seed, g))
            for seed in (101, 102, 103) for g in (25, 100, 1000)]
    own = lambda kind, args, offs, seeds: [(kind, f"{seed}/{off}", lambda seed=seed, off=off: steady(args, [off], seed)) for seed in seeds for off in offs]
    return (link + design("rows", lambda off, seed: rows("scatter.x10,cli", off, seed))
            + own("small", "peak --mix 10MB=1 --read-rate 500MB --hot 2GB --warmup 1s --duration 8s", ("-", "guess", "spare"), (101, 102))
            + own("reference", "reference --warmup 0s --read-rate 4GB --duration 10s", ("-", "copies"), (101, 102)))

def effects(results):
    """Prints the geometric mean with each column off over that with it on, in per cent."""
    keys = [k for k in results[0][1] if k[0] != "n" and all(m.get(k) for _, m in results)]
    print("effect", *keys)
    print("mean", *(f"{statistics.geometric_mean(m[k] for _, m in results):.0f}" for k in keys))
    for c in COLUMNS:
        mean = lambda k, off: statistics.geometric_mean(m[k] for label, m in results if (c in label.split(",")) == off)
        print(c, *(f"{100 * (mean(k, True) / mean(k, False) - 1):+.0f}" for k in keys))

if __name__ == "__main__":
    name, share, shares = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    os.makedirs(OUT, exist_ok=True)
    todo, seen = jobs(name), set()
    random.Random(23).shuffle(todo)
    for kind, label, job in todo[share::shares]:
        if len(sys.argv) > 4 and time.time() > float(sys.argv[4]):
            print("out of time:", kind, label)
            continue
        began = time.time()
        try:
            m = job()
        except Exception as e:
            print("FAILED", kind, label, repr(e))
            continue
        print(json.dumps([kind, label, m]), file=open(OUT + "/results", "a"))
        if tuple(m) not in seen:
            seen.add(tuple(m))
            print("#", *m)
        print(kind, label, f"[{time.time() - began:.0f}s]", *(f"{v:.0f}" if v > 50 else f"{v:.1f}" for v in m.values()), flush=True)
    if share == shares - 1:
        effects([(label, m) for kind, label, m in map(json.loads, open(OUT + "/results")) if kind in ("rows", "peak")])
