import sys,re,glob,os,numpy as np
d=sys.argv[1]
dt=np.dtype([('k','i4'),('a','i4'),('at','i8'),('took','i8'),('b','i8')])
def load(n): return np.fromfile(f'{d}/{n}.tl',dt)
W=load('wayfarer'); O=W[W['k']==1]['at'][0]
class V:
    def __init__(s,r,k,a=None):
        r=r[r['k']==k]
        if a is not None: r=r[r['a']==a]
        s.t=(r['at']-O)/1e9; s.ms=r['took']/1e6; s.a=r['a']; s.b=r['b']
    def m(s,x,y): return (s.t>=x)&(s.t<y)
E=V(W,2); R=V(W,3); L=V(W,9); N=[load(f'n{i}') for i in range(3)]
def gcs(name,log):
    t0=int(open(f'{d}/{name}.pid').read().split()[1]); out=[]
    for m in re.finditer(r'gc \d+ @([\d.]+)s.*?: ([\d.]+)\+([\d.]+)\+([\d.]+) ms clock, (\S+) ms cpu, (\S+) MB',open(log).read()):
        out.append(((t0-O)/1e9+float(m[1]),sum(float(m[i]) for i in(2,3,4))/1e3,m[5],m[6]))
    return out
G=[gcs(f'n{i}',glob.glob(f'{d}/*n{i}*.log')[0]) for i in range(3)]; GW=gcs('wayfarer',d+'/log')
S=[V(n,5,0) for n in N]; ST=[V(n,5,1) for n in N]; P=[V(n,4,1) for n in N]; H=[V(n,7) for n in N]; LD=[V(n,8) for n in N]
def q(x,p): return np.percentile(x,p) if len(x) else 0
AT=float(os.environ.get('AT',45)); END=min(AT+30,R.t.max()-3,__import__('json').load(open(d+'/fleet.json'))['duration_s']-.2)
def rows(x,y,step,lim):
    print('t     eff n  p50  p99 slow | req n p50  p99 fw% | retry poll renew| late99| sync n,p50,max x3 | load | state ms | longpass | hs | gc')
    for t in np.arange(x,y-1e-9,step):
        e=E.ms[E.m(t,t+step)]; m=R.m(t,t+step); k=R.a[m]; ms=R.ms[m]; f=(k&32>0)&(k&15>0)&(k&15<6)
        print(f'{t:5.2f} {len(e):5} {q(e,50):4.1f} {q(e,99):4.0f} {(e>lim).sum():4} |{f.sum():6} {q(ms[f],50):3.1f} {q(ms[f],99):5.1f} {100*(k[f]&16>0).mean() if f.any() else 0:2.0f} |{((k&47)==1).sum():5} {((k&15)==9).sum():4} {((k&15)==8).sum():4}| {q(L.ms[L.m(t,t+step)],99):4.1f} |',
          *(f'{s.m(t,t+step).sum():4},{q(s.ms[s.m(t,t+step)],50):.2f},{q(s.ms[s.m(t,t+step)],100):<4.1f}' for s in S),'|',*(f'{q(l.a[l.m(t,t+step)],50):2.0f}' for l in LD),'|',*(f'{s.ms[s.m(t,t+step)].sum():2.0f}' for s in ST),'|',*(f'{q(s.ms[s.m(t,t+step)],100):2.0f}' for s in P),'|',sum(h.m(t,t+step).sum() for h in H),'|',*(f'n{i}:{g[1]*1e3:.0f}' for i in range(3) for g in G[i] if t<=g[0]<t+step))
def account(x,y,name):
    m=E.m(x,y); e=E.ms[m]; lim=q(e,99); s=m&(E.ms>lim); t=E.t[s]; to=t+(E.a[s]//4)/1e6
    left=np.ones(len(t),bool); out=[]
    def take(n,mask):
        nonlocal left; c=left&mask; left&=~mask
        if c.any(): out.append(f'{n} {100*c.mean():.0f}% ({q(E.ms[s][c],50):.0f})')
    def over(iv): 
        r=np.zeros(len(t),bool)
        for a,b in iv: r|=(t<b)&(to>a)
        return r
    take('failover',over([(AT,AT+.4)])); take('gengc',over([(g[0],g[0]+g[1]) for g in GW]))
    take('gc',over([(g[0],g[0]+g[1]+.03) for n in G for g in n]))
    take('sync>12',over([(a,a+b/1e3) for v in S for a,b in zip(v.t[v.ms>12],v.ms[v.ms>12]) if b<5000]))
    take('rush5-6',over([(AT+5,AT+6)])); take('retries6-11',over([(AT+6,AT+11)]))
    take('ckpt',over([(a,a+b/1e3) for v in ST for a,b in zip(v.t,v.ms) if 2<b<5000])); take('other',left.copy())
    print(f'{name}: n {len(e)} p50 {q(e,50):.1f} p90 {q(e,90):.1f} p98 {q(e,98):.1f} p99 {lim:.1f} p999 {q(e,99.9):.0f} :',', '.join(out)); return lim
if __name__=='__main__':
    c=account(AT-30,AT-.15,'calm'); a=account(AT-.15,END,'after')
    if sys.argv[2:]==['brief']:
        print('gc',*(f'n{i}@{g[0]:.0f}:{g[1]*1e3:.0f}' for i in range(3) for g in G[i] if 14<g[0]<END),'gen',*(f'{g[0]:.0f}' for g in GW), G[0][-1][3])
        f=(R.a&32>0)&(R.a&15>0)&(R.a&15<6); r=range(int(AT)-3,int(END),1)
        print('w50',*(f'{q(R.ms[f&R.m(t,t+1)],50):.1f}' for t in r[::2]))
        print('w99',*(f'{q(R.ms[f&R.m(t,t+1)],99):.0f}' for t in r))
        print('rush',*(f'{q(R.ms[f&R.m(t,t+.2)],50):.0f}/{q(R.ms[f&R.m(t,t+.2)],99):.0f}/late{q(L.ms[L.m(t,t+.2)],99):.0f}/hs{sum(h.m(t,t+.2).sum() for h in H)}' for t in AT+5+.2*np.arange(12)),'effects>35ms',(E.m(AT+5,AT+8)&(E.ms>35)).sum())
        T=[V(n,10) for n in N]; print('failover>25ms',(f&R.m(AT-.05,AT+.5)&(R.ms>25)).sum(),'sync',f'{q(S[0].ms[S[0].t>AT],50):.2f}','late',f'{q(L.ms[L.t>15],99):.1f}','hs',*np.bincount(np.concatenate([h.a[h.m(AT+5,AT+6)] for h in H])),'touch',*(f'{(t.t>15).sum()}:{t.ms[t.t>15].sum():.0f}:{q(t.ms[t.t>15],100):.0f}' for t in T))
    elif len(sys.argv)==3:
        print('origin',O/1e9); print([(round(g[0],1),round(g[1],2)) for g in GW])
        for n in G: print([(round(g[0],1),round(g[1]*1e3),g[2],g[3]) for g in n if g[0]>10])
        rows(AT-20,AT,1,c); rows(AT,END,1,a)
    elif len(sys.argv)>3: rows(*map(float,sys.argv[2:5]),a)
