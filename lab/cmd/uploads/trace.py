# Runs a command, and sums up the slow steps of its cluster. With SLOWALL=1, all steps.
import sys,time,subprocess,os,collections,threading
log='/dev/shm/slow.%d'%os.getpid()
env=dict(os.environ,SLOWLOG=log)
dev=os.stat('/tmp').st_dev
def disk():
    for l in open('/proc/diskstats'):
        f=l.split()
        if (int(f[0]),int(f[1]))==(os.major(dev),os.minor(dev)): return int(f[9])*512/1e6,int(f[11]),int(f[16])*512/1e6,int(f[18]),int(f[19])
    return 0,0,0,0,0
def tcp():
    l=[x.split() for x in open('/proc/net/netstat') if x.startswith('TcpExt')]; d=dict(zip(*l[:2])); return [int(d.get(k,0)) for k in('TCPSynRetrans','ListenOverflows','TCPTimeouts')]
t0=tcp(); S=[]; p=subprocess.Popen(sys.argv[1:],env=env,stdout=subprocess.PIPE,stderr=subprocess.DEVNULL,text=True)
out=[]; th=threading.Thread(target=lambda:out.extend(p.stdout)); th.start()
while p.poll() is None: S.append((time.time(),)+disk()); time.sleep(.1)
th.join()
print(''.join(l for l in out if not os.environ.get('GREP') or os.environ['GREP'] in l)[-1100:])
by=collections.defaultdict(list)
for l in open(log): t,w,d=l.split(); by[w].append((float(d),float(t)))
os.remove(log)
if os.environ.get('SLOWALL'):
    print(' '.join('%s(%d) %.0f/%.0f/%.0f'%(w,len(v),*[sorted(v)[int(len(v)*q)][0] for q in(.5,.9,.99)]) for w,v in sorted(by.items())))
else:
    print(' '.join('%s n%d max%.0f@%.1f;'%(w,len(v),max(v)[0],max(v)[1]-S[0][0]) for w,v in sorted(by.items())))
    print('tcp',[b-a for a,b in zip(t0,tcp())],'pause %.2f'%max(b[0]-a[0] for a,b in zip(S,S[1:])),'peakMB/s %.0f'%max((b[1]-a[1])/(b[0]-a[0]) for a,b in zip(S,S[10:])))
    if by:
        d,t=max(by.get('g.upload') or max(by.values()))
        print('disk MB,inflight,discardMB,flushes from %.1f:'%(t-1-S[0][0]),' '.join('%.0f,%d,%.0f,%d'%(b[1]-a[1],b[2],b[3]-a[3],b[4]-a[4]) for a,b in zip(S,S[1:]) if t-1<a[0]<t+d/1e3+.3)[:600])
