from an import *
f=(R.a&32>0)&(R.a&15>0)&(R.a&15<6); C=V(N[0],6); by={}
for t,ms,v in zip(C.t,C.ms,C.a):
    if AT+8<t<E.t.max()-3:
        w=R.ms[f&R.m(t,t+ms/1e3)]; e=E.ms[E.m(t-.02,t+.4)]; by.setdefault(v,[]).append((ms,q(w,50),q(w,95),(e>20).sum(),(e>30).sum()))
        w=R.ms[f&R.m(t+.55,t+.7)]; e=E.ms[E.m(t+.48,t+.9)]; by.setdefault(-1,[]).append((0,q(w,50),q(w,95),(e>20).sum(),(e>30).sum()))
for v in sorted(by): print(v,len(by[v]),'ms w50 w95 e>20 e>30:',*np.median(by[v],0).round(1),'| mean',*np.mean(by[v],0).round(0)[3:])
