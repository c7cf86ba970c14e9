"""Trial of settings for nodes of one core: trial.py BIN kind=steady|outage|surge exp=0,a,..."""
import sys,os,statistics as S
sys.path.insert(0,os.path.dirname(os.path.abspath(__file__))+'/../../test/failures')
os.environ['GODEBUG']='gctrace=1'
from rig import *
os.environ['EXP']=ARGS['exp']; V=ARGS['exp'].split(','); kind=ARGS['kind']
born=[]; st=Node.start
def start(self): born.append(time.time()); st(self)
Node.start=start
if kind=='outage': ARGS['memory']='800MiB'; steps_program()
nodes=cluster(); D=arg('for',58)
work=workload(duration_s=D,drain_s=1,events=[])
if kind=='outage':
    work['events']=[{"at_s":12,"do":"outage","provider":"air","for_s":34}]
    work["trips"] = [{"name": "trip", "steps": [1, 2], "think_ms": [200, 740]}]
    work["providers"][1].update(check_ms=2000, batch=1, capacity=2000, weight=40)
    work["providers"][0].update(weight=60)
if kind=='surge': work['bursts']=[{"at_s":10,"for_s":10,"times":22.0}]
load=Load(work).watch(nodes,1)
if kind=='outage': by=steps(load.start,D,200,'-workers=5',name='by')
r=load.report(); R={}; c=load.samples['n0']
marks=[]
for i in range(3):
    for l in open(f'{DIR}/n{i}.log'):
        if m:=re.match(r'gc \d+ @([\d.]+)s \d+%: [\d.]+\+([\d.]+)',l): marks.append(born[i]+float(m[1])-load.start)
gc={int(t+x) for t in marks for x in (0,.15)}
def q(a,b,sh):
    A,B=c[a][2],c[b][2]
    bs=sorted((float(re.search(r'le="([^"]+)',k)[1]),B[k]-A.get(k,0)) for k in B if k.startswith('operation_seconds_bucket{method="Commit"'))
    lo=c0=0
    for le,n in bs:
        if n and n>=sh*bs[-1][1]: return 1000*(lo+(le-lo)*(sh*bs[-1][1]-c0)/(n-c0))
        lo,c0=le,n
    return 0
W=lambda s:r['series'][s]['ledger_wait_begun']
print('>',kind,V[0],r['generator']['steal_percent'],'gen %.1f %.0f'%(r['generator']['cores'],r['generator']['lateness']['p99']),ARGS.get('rate',''))
if kind=='steady':
    for s in range(6,D-1):
        t=load.start+s
        if t%3: R.setdefault(V[t//3%len(V)],[]).append((W(s)['p50'],W(s)['p99'],100*(c[s+1][1]-c[s][1]),q(s,s+1,.5)))
    print('>',*(v+' %.1f %.0f %.0f%% %.1f;'%tuple(S.median(a[k] for a in R[v]) for k in range(4)) for v in V))
if kind=='outage':
    wait=by(); w=json.load(open(DIR+'/by.json'))['waits']
    for name,ss in (('calm',range(4,12)),('out',[s for s in range(30,46) if s not in gc]),('gc',[s for s in range(30,46) if s in gc]),('drain',range(46,D))):
        x=[y for s in ss for y in w[s]]; print('>',name,len(ss),'%.0f %.0f'%(rank(x,.5),rank(x,.99)))
    print('>',*(f"{r['series'][s]['commits']//100}:{wait(s,s+1):.0f}{'g'*(s in gc)}" for s in range(47,D-3)))
if kind=='surge':
    print('>',*(f"{r['series'][s]['commits']//100}:{W(s)['p50']:.0f}/{W(s)['p99']:.0f}{'g'*(s in gc)}" for s in [8,*range(25,31)]))
    for name,ss in (('plain',[s for s in range(31,D) if s not in gc]),('gc',[s for s in range(31,D) if s in gc])):
        if ss: print('>',name,len(ss),'commits %.0f p50 %.0f p99 %.0f'%(S.mean(r['series'][s]['commits'] for s in ss),S.median(W(s)['p50'] for s in ss),S.median(W(s)['p99'] for s in ss)),'worst',*sorted(round(W(s)['p99']) for s in ss)[-4:])
    print('> commit %.1f %.1f'%(q(30,D-1,.5),q(30,D-1,.99)))
