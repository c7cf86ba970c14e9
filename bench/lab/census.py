import sys,re,subprocess,collections
def load(p):
    t=subprocess.run(['go','tool','pprof','-raw',p],capture_output=True,text=True).stdout
    S,L=t.split('Locations\n'); L=L.split('Mappings')[0]; loc={}; cur=None
    for l in L.splitlines():
        m=re.match(r'\s*(\d+): 0x\w+ M=\d+ (.*) (\S+):(\d+):\d+ s=',l)
        if m: cur=loc[m[1]]=[]; f=m.groups()[1:]
        else:
            m=re.match(r'\s+(.*) (\S+):(\d+):\d+ s=',l)
            if not m: continue
            f=m.groups()
        n=re.sub(r'[(*)]','',re.sub(r'\[.*\]','',f[0]).split('/')[-1])
        if not re.match(r'(slices|bytes|strings|stringslite|runtime|maps|sync|reflect|protowire|binary)\.',n): cur.append(n+':'+f[2])
    out=collections.defaultdict(lambda:[0,0,0,0])
    for m in re.finditer(r'(\d+) +(\d+) +(\d+) +(\d+): ([\d ]*)\n(?:\s+bytes:\[(\d+)\])?',S):
        st=[f for i in m[5].split() for f in loc[i]]
        k=(' < '.join(st[:D]),int(m[6] or 0) if BY else 0)
        for i in range(4): out[k][i]+=int(m[i+1])
    return out
d,mode,N,D=sys.argv[1],sys.argv[2],int(sys.argv[3]),int(sys.argv[4]); BY=mode=='live'
b=load(d+'/a1.pb')
if mode=='garbage':
    for k,v in load(d+'/a0.pb').items(): b[k][0]-=v[0]; b[k][1]-=v[1]
i={'live':2,'bytes':3,'garbage':1}[mode]; o,s=(0,1) if mode=='garbage' else (2,3)
print('total',sum(v[o] for v in b.values()),sum(v[s] for v in b.values())>>20,'MB')
for k,v in sorted(b.items(),key=lambda x:-x[1][i])[:N]: print(f'{v[o]:7} {v[s]/2**20:6.1f} {v[s]//max(v[o],1):6}B {k[0]}')
