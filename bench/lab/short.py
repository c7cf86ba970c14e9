from an import *
import json
account(AT-30,AT-.15,'calm'); account(AT-.15,END,'after')
A=V(N[0],11); rate=lambda x,y:(np.diff(np.interp([x,y],A.t,A.ms))[0]/1.048576/(y-x),np.diff(np.interp([x,y],A.t,A.b))[0]/(y-x)/1e3)
print('MB/s,kobj/s calm %.1f %.0f after %.1f %.0f'%(*rate(AT-15,AT),*rate(AT,END)))
print('gc',*(f'n{i}@{g[0]:.0f}:{g[1]*1e3:.0f}/{sum(map(float,g[2].split("+")[1].split("/"))):.0f}/{g[3].split(">")[2]}/{(E.m(g[0]-.02,g[0]+g[1]+.15)&(E.ms>20)).sum()}' for i in range(3) for g in G[i] if 14<g[0]<END))
T=[V(n,10) for n in N]; print('touch',*(f'{len(t.t)}:{t.ms.sum():.0f}ms' for t in T),re.sub(r' faults \w+','',open(d+'/end').read().strip()),'passed',os.path.getsize(d+'/report.json') and json.load(open(d+'/report.json'))['passed'])
