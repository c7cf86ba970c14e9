from an import *
f=(R.a&32>0)&(R.a&15>0)&(R.a&15<6)
for i in range(3):
  for g in G[i]:
    if g[0]>25:
      print(f'n{i}@{g[0]:.1f} {g[1]*1e3:.0f}ms {g[2]}', 'effects>25:',(E.m(g[0]-.02,g[0]+g[1]+.1)&(E.ms>25)).sum())
      print('  ',*(f'{q(R.ms[f&R.m(t,t+.01)],50):.0f}/{q(R.ms[f&R.m(t,t+.01)],95):.0f}' for t in np.arange(g[0]-.04,g[0]+g[1]+.12,.01)))
T=[V(n,10) for n in N]; t=np.concatenate([x.t[(x.ms>5)&(x.t>15)] for x in T]); w=f&(R.t>15)&(R.t<AT)
near=np.zeros(w.sum(),bool); rt=R.t[w]
for a in t: near|=(rt>a-.002)&(rt<a+.01)
print('touch',len(t),near.mean(),[round(q(R.ms[w][near],p),1) for p in(50,90,99)],[round(q(R.ms[w][~near],p),1) for p in(50,90,99)],np.histogram(t,range(10,100,10))[0])
