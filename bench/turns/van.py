"""van.py OUT: a write's wait by variant."""
import sys,os
exec(open(os.path.dirname(os.path.abspath(__file__))+'/an.py').read().split("def rows")[0])
T=[V(n,11) for n in N]; f=(R.a&32>0)&(R.a&15>0)&(R.a&15<6); rt,rms=R.t[f],R.ms[f]; o=np.argsort(rt); rt,rms=rt[o],rms[o]
D=__import__('json').load(open(d+'/fleet.json'))['duration_s']
def show(name,x,y):
    if y<=x: return
    by={}
    for t,v,cpu,g in zip(T[0].t,T[0].a,T[0].ms,T[0].b):
        if not x<=t<y-.25 or any(a<t+.3 and a+b>t-.05 for n in G+[GW] for a,b,*_ in n): continue
        w=rms[np.searchsorted(rt,t+.03):np.searchsorted(rt,t+.24)]; s=S[0].ms[S[0].m(t,t+.25)]
        if len(w): by.setdefault(v,[]).append((w.mean(),q(w,99),cpu/250,g/250e3,len(s)*4,s.mean(),len(w)/.21,q(LD[0].a[LD[0].m(t,t+.25)],50)))
    print(name,'mask turns mean(q1) p99 cores MB/s syncs,ms writes load')
    for v in sorted(by):
        a=np.array(by[v]); m=np.median(a,0)
        print(f'{v} {len(a)} {m[0]:.2f}({q(a[:,0],25):.2f}) {m[1]:.1f} {m[2]:.2f} {m[3]:.0f} {m[4]:.0f},{m[5]:.2f} {m[6]/1e3:.0f}k {m[7]:.0f}')
if os.environ.get('FORCE'):
    by={}
    for a,b,*_ in G[0]:
        if AT+5<a<D-1:
            w=rms[np.searchsorted(rt,a):np.searchsorted(rt,a+b)]; i=np.searchsorted(T[0].t,a)-1
            by.setdefault(T[0].a[i],[]).append((b*1e3,w.mean(),q(w,90),q(w,99),(w>10).sum()))
    print('in marks: mask count ms mean p90 p99 over10ms')
    for v in sorted(by): print(v,len(by[v]),*(f'{x:.1f}' for x in np.median(by[v],0)))
    sys.exit()
show('calm',18,min(AT,D)-.3); show('down',AT+4,D-.3)
