#!/usr/bin/python3 -B
"""The load of ../runs/two-steady-hours.md. Put it beside test/recorder/trials.py, and run: MINUTES=120 two-steady-hours.py OUT 74 two"""
import collections, hashlib, hmac, http.client, itertools, json, os, re, threading, time, glob
from trials import MIB, demand, main, trial, now
from growth import usage

class Raw:
    def __init__(s, url, key):
        s.host = url.split("/")[2]; s.key = key; s.c = None
    def do(s, method, path, query="", body=b"", extra={}):
        t = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        h = {"host": s.host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": t, **extra}
        names = sorted(h); scope = t[:8] + "/us-east-1/s3/aws4_request"
        canon = "\n".join([method, path, query, *[f"{n}:{h[n]}" for n in names], "", ";".join(names), "UNSIGNED-PAYLOAD"])
        k = ("AWS4" + s.key[1]).encode()
        for p in scope.split("/"): k = hmac.digest(k, p.encode(), "sha256")
        sig = hmac.digest(k, f"AWS4-HMAC-SHA256\n{t}\n{scope}\n{hashlib.sha256(canon.encode()).hexdigest()}".encode(), "sha256").hex()
        h["authorization"] = f"AWS4-HMAC-SHA256 Credential={s.key[0]}/{scope}, SignedHeaders={';'.join(names)}, Signature={sig}"
        if s.c is None or now() - s.used > 15:
            s.c and s.c.close()
            s.c = http.client.HTTPConnection(s.host, timeout=60)
        try:
            s.c.request(method, path + ("?" + query if query else ""), body, h)
            r = s.c.getresponse(); got = r.read(); s.used = now()
            return r.status, got, r
        except (OSError, http.client.HTTPException) as e:
            s.c.close(); s.c = None
            return 0, repr(e).encode(), None

@trial("--gateway-cache", "32MiB", "--agent-flag=--block-memory=85MB", "--instance-memory", "128MiB", "--max-instances", "20", "--early-parts", "--agent-cache", "200MB")
def two(c):
    end = now() + float(os.environ["MINUTES"]) * 60
    pool = c.rng.randbytes(14 * MIB)
    waits = collections.defaultdict(list); bad = open(c.dir + ".bad", "w", buffering=1); log = open(c.dir + ".samples.jsonl", "w", buffering=1)
    numbers = itertools.count(); state = {}
    def work(n, rng):
        ways, live, due = state.setdefault(n, ([Raw(u, c.key) for u in c.urls], collections.deque(), [now() + rng.random() * 2]))
        time.sleep(max(0, due[0] - now())); due[0] = max(due[0] + 2, now() - 2)
        def ask(kind, way, ok, *a, want=None, **k):
            t = now(); code, got, r = way.do(*a, **k); waits[kind].append(now() - t)
            if code != ok or want is not None and got != want:
                print(time.strftime("%T"), kind, a[:2], way.host, code, "WRONG" if code == ok else got[:300], file=bad); return None
            return got, r
        bucket = rng.choice(["own"] * 9 + ["lnk"]); i = next(numbers); path = f"/{bucket}/{i % 97}/{i}"
        size = rng.choices([3000, 60_000, 1_200_000, 11 * MIB], [55, 35, 9, 1])[0]; at = rng.randrange(MIB); body = pool[at:at + size]
        way = rng.choice(ways); how = rng.choice(["put"] * 6 + ["parts", "copy", "overwrite", "rename"])
        if how == "parts":
            done = ask("create", way, 200, "POST", path, "uploads=")
            if done:
                import urllib.parse as u
                q = "uploadId=" + u.quote(re.search(rb"<UploadId>(.*?)<", done[0])[1], safe="")
                done = ask("part", way, 200, "PUT", path, "partNumber=1&" + q, body)
                done = done and ask("complete", way, 200, "POST", path, q, f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{done[1].getheader('ETag')}</ETag></Part></CompleteMultipartUpload>".encode())
        else:
            if how == "overwrite": ask("put-small", way, 200, "PUT", path, "", pool[:9000])
            done = ask("put-small" if size < MIB else "put-large", way, 200, "PUT", path, "", body)
            if done and how == "copy": ask("copy", way, 200, "PUT", path, extra={"x-amz-copy-source": path, "x-amz-metadata-directive": "REPLACE"})
            if done and how == "rename" and bucket == "own" and ask("rename", way, 200, "PUT", path + "r", "renameObject=", extra={"x-amz-rename-source": path}): path += "r"
        live.append((path, at, size if done else None))
        for p, a, s in [live[-1], *rng.choices(live, k=3)]:
            if s: ask("get-small" if s < MIB else "get-large", rng.choice(ways), 200, "GET", p, want=pool[a:a + s])
        if done: ask("head", rng.choice(ways), 200, "HEAD", path)
        if rng.random() < .3: ask("list", way, 200, "GET", "/" + bucket, "list-type=2&max-keys=20")
        if len(live) > 200: ask("delete", way, 204, "DELETE", live.popleft()[0])
    def sample(*_):
        time.sleep(20)
        taken = {}
        for p in c.lab("/processes"):
            try: held = usage(c, p)
            except OSError: continue
            if p["role"] == "instance":
                t = taken.setdefault("instances", collections.Counter()); t.update(held); t["count"] += 1
            else:
                f = open(f"/proc/{p['pid']}/stat").read().split()
                taken[p["name"]] = held | dict(pid=p["pid"], cpu=int(f[13]) + int(f[14]), threads=int(f[19]))
        taken["bucket"] = dict(disk=c.lab("/stats")["backing"]["stored_bytes"])
        w = {k: sorted(waits.pop(k)) for k in list(waits)}
        print(json.dumps(dict(at=time.strftime("%T"), nodes=taken, cores=[l.split()[1:] for l in open("/proc/stat") if l.startswith(("cpu30", "cpu31"))], waits={k: [round(x, 4) for x in v] for k, v in w.items()})), file=log)
    with c.load(work, 10), c.load(sample, 1):
        time.sleep(end - now())
    code, said = c.tool("fsck"); demand("fsck", code == 0, said[-300:])
main()
